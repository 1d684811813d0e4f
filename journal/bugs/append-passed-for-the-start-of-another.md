# After a revert with memory, an edit was lost if the other life's began with the same text

- Class: lost
- State: partly mended
- Found by: an independent tester of the old-disk fixes
- Cases: none
- Test: `an_append_that_the_other_lifes_begins_with_is_kept` and `known_issue_an_edit_without_a_stub_passes_for_the_start_of_the_other_lifes` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** On real peers, with a process that was put back with its memory. The first life had appended "Valve 2 OPEN to 100", and the second "Valve 2 OPEN to 10".
Only the first was kept, and the report of the second said `exact`. With "to 20" both were kept.

**Cause.** [The comparison](revert-with-memory-used-ids-twice.md) saw the same text under the same ids. A copy does not show where a change ended, or who asked for it.

**Fix.** A change differs if the fleet has the stub of another request for any of its ids. That also tells two appends of the very same line apart.

**Cost.** Two readings of a document's stubs at a revert.

**What is left.** Keystrokes and edits with a `base` leave no stub, and a stub goes after a day. The fleet's copy then looks just as it would after one edit before the snapshot and one after it.

**Independent reading.** On real peers that were put back with their memory, "Valve 2 OPEN to 10" and "V" were kept beside the first life's longer append. An append of just the same length was not, in five runs of five:
the same line stood once, and another line left the peers different, with no report. Nothing had proved the revert, so no stubs were compared. That is `known_issue_a_revert_that_nothing_proves_takes_two_edits_for_one`.
