# Changed checks: everything since d614c6e3

By a reader who wrote none of it. The whole difference was read for the lab, the other rigs, the scenarios, the `Makefile` and the files of Rust tests. Of the page's tests, each changed assertion was read.
Tests inside source files, and those of `import`'s merge, were compared by name. Of the new checks, only the judges of outcomes and of order were read. No scenario file has changed, and no test has become ignored.

## Were the weaker checks made strict again?

These are from [the earlier list](whole-round.md).

| Check | Verdict |
|---|---|
| `unchecked`, in the fuzzer | **Strict.** It must equal what the judge works out, unless that peer's own records were damaged. |
| `unchecked`, from outside | **Stricter.** Only the loss of the disk that saved the edit excuses it. It is still taken from any peer that is no member. |
| Quiet reports on real processes | **Strict.** They are read. |
| `moved` for a follower | **Strict** in the fuzzer, with its reason. |
| `left_by_a_write_off` | **Still weaker.** A damaged author with an `unknown` loss owes no report of an edit that has no text left. |
| `two_voters_that_lose_what_they_had_cut…` | **Strict**, at 15 minutes, but on the edge: its seed failed at f599a43b, and passes since. Seeds 1 to 6 took 11 to 25 minutes there. |
| `lines_that_are_in_already_are_not_doubled` | **Given up.** The tests now demand that such lines stand twice. |
| [Three peers that rest in turn](delivery.md) | **Strict.** They rest no more, and three full voters must decide. |
| [The search of an old disk](steady.md) | **Covered** by a new simulated test of reads. The tests on real peers are as they were. |
| The simulated disk, `Fleet::is_at_rest`, and two tests of a first read | Unchanged. The earlier verdict found the old demands wrong. |
| No retry of an edit that a write-off touches; "saved" for a lost edit | Both were still there. See below. |

## Made strict by this reading

| Check | It had let pass | Now |
|---|---|---|
| `left_by_a_write_off` | A report with less text from any author. [The table](receipts.md) does not say that it was widened. | Only from a damaged one, as before. |
| `Fleet::read` | An answer from a closed document, at any time | Only in the poll that closes it. |
| `retry_forgotten` | Anything, for an edit among a write-off's ids with no text left | It is asked after. If its id is known, it is retried and may not take effect. "In doubt" passes, since its stub may be lost with it: three seeds in 1,500 failed a first draft on that. |
| `Fleet::retry` | "Saved" for an edit that the peer lists as lost | It fails. |
| The stories' M7 | A restoration whenever most voters had ever had an old disk | Only copies since the last restoration count. |
| The page on a phone | A page that fits 390 pixels, and not 375 | 375 again. |

## Weaker than at d614c6e3

| Check | How | What would restore it |
|---|---|---|
| `a_cut_that_outlasts_a_contact_crosses_once` | It failed once bare keystrokes left stubs, and its edits were then given a base. So a real loss of speed, for bare clients on thin links, has no test. | Cheaper stubs. |
| Two tests `a_delete_is_unchecked_if_a_shipmate_…` | They demanded `already-gone`. The answer is honest, and says less. | Keeping what a peer saw before a cut had the edit. |
| The fuzzer | It no longer tears a frame, or harms one file of a log. Tests on real files do both, but with no other fault. | The paged log in the simulator. |
| The decoders' fuzzer | It reaches neither the birthmarks nor the logs of format 7, which the conversion still reads. | Seeds from the kept folders. |
| `import`'s merge | About 85 tests became 18. The comparison with `git merge-file` has gone, and so have the warnings of strayed notes and of a renamed upper heading. Three cases and the story `imports` take a conflict or a warning in place of a merged text. | For the first, a comparison on changes that are lines apart. The rest went with the guesses. |
| `moved` by `changed-sides`, in scenarios | Any claim in the document will do. An edit that was never issued again used to need a deleted anchor. | The fuzzer's judge of order, there too. |
| A model's property, and three tests of the text crate | A delete may name what is missing. | Nothing: that is the new rule, and the lab's replica still demands every target that is not written off. |
| A council of copies, in six tests, two stories and the outside check | It need not go on without an operator. | Nothing. The simulated tests demand the wait, and recovery after the order. |
| The third voter | Two expected failures became tests that demand the stall, and its end. | Its fix. |

One new test is weaker than when it was first committed. `every_word_that_neither_had_lies_under_a_conflict_though_only_one_side_is_sealed` demanded that no invented word be missed.
It now allows one in 200, where a seal has lost a neighbour.

New ground that no random check covers: reports of hidden documents, requests by name across renames, emptying the trash, and a give-up that keeps text.

## Other changes

| What changed | Verdict |
|---|---|
| The retry of a lost edit must be refused, change nothing, and work under a new id. | As strict. The page's tests likewise demand that doubtful typing is listed. |
| Expected failures that now pass, and outcomes that follow the new rule | As strict or stricter: each names one outcome. Those of destroyed deletes, guessed orders and an expired receipt demand a report in place of the right text. |
| Every edit of a closed document is void, and late give-ups must never read empty. | Stricter. The two cases of a colleague who retypes the text no longer come to that step. |
| Four set-ups that no list names. `a_peer_that_runs_on_without_its_head…` settles first, `a_carried_delete_is_not_judged_by_a_preview` cuts off the mate, `an_edit_from_an_earlier_absence…` adds a blank line, and `a_stranded_document_does_not_wait…` a checkpoint. | As strict. Each was run with its old set-up. The first then lost nothing, the second never came to its moment, and the fourth passed. The third had no report, probably because a seal repeats the word that the damage aims at. That was not traced. |
| Two replayed seeds have gone. | Both were expected failures whose histories changed. One is scripted, and the other's code has gone. |
| Two reports come in another order, in `retiring.rs` and `reports.rs`. | As strict in their outcomes. One is now sorted first. |
| Names of files, format numbers, addresses, a wrong method, and odd names that come from a founding | No demand has changed. |
| [The story `commands`](promises.md) | Stricter: it also demands two refusals. |
| [The footing, in the outside check](promises.md) | The old judge was wrong after a lost disk. It is as strict on sound ones. |
| The story `imports` puts the file's new row before a colleague's. | As strict: one exact text. Such a log can be out of the order of its times. |
| `an_edit_that_came_home_and_was_written_off…` aims at the bases by their slot, and not by a word. | As strict: the harm that it meant, and the same assertions. |
