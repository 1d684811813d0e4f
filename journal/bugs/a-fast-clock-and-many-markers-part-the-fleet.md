# On a fast clock, a fleet with many markers falls apart and stays so

- Class: hang
- State: partly mended
- Found by: `three-days.toml` on 43 hosts at 5d386a62, at 25 edits a second on a clock 80 times as fast
- Cases: none
- Test: `a_past_author_seldom_reviews_a_busy_document_for_seals_that_have_seen_its_edits`, `a_slow_peer_rests_between_the_compactions_that_a_removal_allows_and_finishes_them`. No test on one machine shows what is left

**How it showed.** A silent peer held up cleanup, and markers grew. From about hour 9 every peer was catching up without end. At hour 24 a station had 3.6 million markers and reached 6 of 600 members. A hub ran at a whole core, and measured round trips of up to 75 s. Authors were slowed, which did not help. The run was stopped, so its texts were not checked.

**Cause,** from two profiles of five seconds. A hub spent 18% of its time building views again for late edits, 18% reviewing seals, and 17% making net changes. Its shipmate spent 39% on seals.
We infer that long turns let links time out, and that each catch-up then brings more late edits and seals. A real second is 80 on that clock. Whether the same happens at true speed, with ten times the markers, has not been run.

**At 0.12.0** eight real peers with ten documents, at 25 edits a second on a clock of 80, failed too. The machine's load was 140, and no peer got over 0.22 of a core. They saved 73,226 of 270,668 edits, and one had not caught up at the end.
The same fleet passed in the simulator with an eightieth of a core each, with a `delay_p99` of 36 s. Seals were most of its work.

**In `three-days-small.toml` at 29b24160** the fleet stayed in contact through 17 million markers, and freed them after the removal. But each of five peers is given 480 keys a real second, and had 20,000 conflicts in the end.
Reviews took half of a base's time on the first day and four fifths on the second. Saves queued for hours, 3.0 of 4.4 million edits got `base_too_old`, and the last were saved ten hours after the load, too late to settle. So the limit is the work on seals, and not the markers.

**Tried.** To hold reviews to a fifth of the time that really passes, while people edit. It was worse: [the journal](../backlogs-on-a-starved-peer.md) has the numbers.

**Left to try.** A review parses all the wordings that its peer has kept since the oldest seal, which took a fifth of that base's time, and asks for the authors of whole passages, which took a sixth.

**Since then** [the full fleet holds for the silent day](../three-days-again.md), at 16 edits a second on a clock of 150, and falls apart at the removal. One cause is mended: `a_gateway_reads_a_documents_seals_once_for_all_its_shipmates`.

**At 0.14.0** routine reviews are put off, compaction is paced, and [a starved hub keeps its links' rates](a-starved-hub-paces-its-links-at-2-kbit.md). One run then held until hour 65, and two of a later build until hours 26 and 28.
**It still fails.** [The journal](../the-push-at-the-removal.md) has the runs, the costs, and what is left.
