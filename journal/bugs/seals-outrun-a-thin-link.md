# At 2 kbit/s, a fleet with many crossed edits takes hours to catch up

- Class: hang
- State: open
- Found by: the fuzzer, seed 1737277099 at 10387992
- Cases: six peers, all at sites of 2 kbit/s, edit one document while apart; the thresholds are the fuzzer's tiny ones
- Test: `known_issue_a_fleet_with_many_seals_catches_up_in_ten_minutes_at_2_kbit` in `rigs/lab/tests/simulated/fuzzer.rs`, run with `--ignored`

The seed fails for a wait of ten minutes, and then says that no member has two saved edits.

**Those are not lost.** After any failure, `Storm::calm` stops waiting for rest. So the last verdict came 95 s after their removed author was back in contact, while it was rejoining and still had them stranded. With the limit on that wait lifted, the author issues both again.

**Cause of the wait.** The root shares its 2 kbit/s among three children, and that link is full: about 21 KB in 80 s, with bytes queued for each. Each child that catches up then publishes its seals, which the others must fetch. The storm had 247 edits and 142 changes to their seals, and 106 more of those followed it. These figures are from shortly after 291f1f70.

With the limit lifted, the seed's later storms make 2,877 changes to seals for 85 edits. The seals pass 120 KB, and after hours of full contact three peers are still fetching. The checker rejects one report in that run at 10387992, which is not traced.

**There is no loop.** With the fuzzer's tiny limits one change can delete 58 characters, so a seal is removed in as many changes as it has such parts (`hidden::remove_in_parts`). In the history that the seed had at 34501fc0, those were 479 of 631 changes to seals, for 247 edits. A real peer removes 11 million characters at once. The run at 10387992 was not counted again.

What fills the link is long lines. Disputes, which carry every side's wording, were a fifth of the lines that peers tried to write, and 72% of their characters.

**Two more seeds**, at 1018d544, fail for a wait of ten minutes on links of 2 kbit/s. In both, what `status` said was true, and the work was advancing. The fuzzer takes any such wait for false once it has lasted that long.

| Seed | Seals and text written, in bytes | What waited |
|---|--:|---|
| 771204702 | 29,427 and 2,406 | A returning peer was still fetching segments, one about every 20 s, and said so. The others rightly named it as behind. |
| 771203383 | 37,395 and 2,666 | Two peers were three entries behind the leader, with 3,168 bytes queued for them. Their stable checkpoint had advanced 25 s before, so no one reason had lasted. One was seen clean 21 s later. |

**Since.** The first seed still fails at 29b24160, and passes on a later build, whose history differs. The other two pass on both. That proves no fix: a crew still publishes a seal for each passage, and only [a peer that nobody hears](../the-bytes-of-seals.md#a-peer-that-nobody-hears) holds them back.
