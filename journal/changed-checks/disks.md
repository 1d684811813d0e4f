# Changed checks: disks

An independent reader's verdicts.

| Commit | What changed | Verdict |
|---|---|---|
| 77aa5ab | Simulated edits that come during a sync share the next commit. | **Truer, but it also hid a failure.** With each sync slowed by 2 ms, a real peer made 100 syncs for 50 edits of one client, and 188 for 800 edits of 16. The old model charged every edit its own, and so queued what no real peer does: `save_p99` was 24 s in `a_link_too_thin_for_the_load…`. That also explains the two tests of typing during an import. No limit, load or seed changed, nor what a crash leaves. But the fourth test that failed, of a steep failover, passes again only by its new history. That is now [an open bug](../bugs/edit-is-slow-after-a-steep-failover.md), with a test. |
| f8f60a8 | A crew has heard of its removal once its ledger has that index, not once its standing is `Removed`. | As strict. In a trace both came in the same second for each peer but one, which was by then a member again. The limits are the same. |
| 1ca7847 | `make damage` and the judge excuse no single harm, and a ship loses power in contact. | Stricter. Every earlier flaw still counts. The short run has 8 trials for 4. |
| 9d5846d | Two tests of the doctor expect 1, not 0, from `--salvage` on a damaged folder. | As strict. That is the fix, and they check the same salvaged text. A third gained an assertion. |
| eb2ea82 | The test of a cut-off peer's copy became one of a power cut and damage. The fuzzer keeps all damage to a log. | Stricter: the copy must now stand in for every commit, whatever the links do. |
| 2085b42 | The format's number, and new arguments. | As strict. |
| 03b3a0f, ae30fd0 | A function was split off. The fuzzer also tears a write before damage. A new test and a new case. | Stricter. |
| c49edcfa | A peer whose logs or name are hit runs on. What it then writes under a lost name must be handed back, and retries of that count as retries after damage. A peer that has lost a commit is no heir to the only voter. | Stricter. Stops and torn writes before damage are still drawn, and crashes after it. Such a peer was no heir before either, since its crash took it back. |
| c49edcfa | No damage excuses all of a peer's reports. Loose text is excused by the character, not by the document. | Stricter: each new excuse lies inside the old one. |
| 4a78392a, 87a2860c | The tests of an old page, a lost branch and a remnant behind a damaged peer expect success. | Stricter in what they draw. But the first had come to read the table only in memory, so the reader gave it back its real rebuilding, beside that. |
| 4a78392a | The test of another format names 8 and 7, for 7 and 6. | As strict. |

A second reader's verdicts:

| What changed | Verdict |
|---|---|
| The test of a peer whose room is spent says `Room::Free(10 << 20)` for `Room::Short`. | As strict: with 10 MiB free, the same 256 KiB may wait for a flush. |
| The test of an old page also rebuilds the table on disk. A new test of lines of damaged peers, and three new cases. | Stricter. But `write_off_on_a_damaged_member` takes any loss, so only the simulated test asks that the edit be named. |

`known_issue_an_edit_that_a_damaged_leader_moves_…` tries 16 histories, and passes over those in which the whole text survives. That was so in 3 of 16,
and its one history became such when the council's timing changed. Its demands are the same, and it fails if none shows the bug.
A reader's verdict: as strict, since it passes over only the histories in which nothing moved. The bug is mended since, and the test wants `moved` in each of the others.
