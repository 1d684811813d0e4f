# A give-up that is agreed after the command has timed out leaves the document empty

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: `giving_up.py late_give_up_cannot_be_finished`
- Test: `the_name_never_reads_empty_whenever_a_give_up_is_cut_short` in `rigs/lab/tests/simulated/giving_up.rs`, and `a_give_up_that_finds_no_council_changes_nothing` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** On real peers, the command timed out or was interrupted, the council then agreed, and the document was empty everywhere. Every peer still had the text in `losses`.

**Cause.** It was the command that appended the text that could be read.

**First fix.** The peer does that (`http/give_up.rs`), if its client is still waiting when the council agrees. It first waits for the answer to an empty motion, so a give-up that finds no council is never asked for.
If contact fails in the round trip after that, the same command finishes the work later, also after a restart: the ledger says who had the document given up, and the loss has its text.

**Cost.** A `keep` parameter, and one more round trip to the council. Give-ups on one peer take turns.

**What that left.** After such a late agreement the document was empty until the command was run again.

**Tried.** The peer appended the text by itself when it heard at last. That [doubled it](late-give-up-doubles-its-text.md), and was taken out. One of the two must remain: a peer that cannot hear the operator's either takes no edits to that document,
for as long as that ship is away, or its user may put the text back too.

**Independent reading.** On real peers a second run finished a true late agreement, also after a kill. At 38578867, a command that was interrupted with no council in reach gave the document up when that came back, and held up the next command beyond its `--wait`.
A second run with two names stopped at the one that was done. One on a document that a colleague had emptied brought the deleted text back. The older program refused that, and dropped the interrupted request.
All are mended: [the interruption](interrupted-give-up-went-on.md), [the two names](second-give-up-stopped-at-what-was-done.md) and [the deleted text](second-give-up-brought-deleted-text-back.md).

**Fix.** The new text is [another document](../giving-up.md), which is on disk before the council is asked. Nothing is left to do after the agreement.
