# After a revert with memory, an edit was lost if the other life's began with the same text

- Class: lost
- State: mended
- Found by: an independent tester of the old-disk fixes
- Cases: none
- Test: `an_append_that_the_other_lifes_begins_with_is_kept`, `an_append_does_not_pass_for_the_start_of_the_other_lifes_keystrokes` and `a_paste_with_a_base_does_not_pass_for_the_start_of_the_other_lifes` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** On real peers, with a process that was put back with its memory. The first life had appended "Valve 2 OPEN to 100", and the second "Valve 2 OPEN to 10".
Only the first was kept, and the report of the second said `exact`. With "to 20" both were kept.

**Cause.** [The comparison](revert-with-memory-used-ids-twice.md) saw the same text under the same ids. A copy does not show where a change ended, or who asked for it.

**Fix.** A change differs if only one side has a stub for it, or they have different ones. That also tells two appends of the very same line apart.
A change without a stub does not count as shared if the fleet's line runs on from it, unless a later change is shared.

**Cost.** Two readings of a document's stubs at a revert. More can stand twice of what no cut had at the snapshot: an append whose stub the fleet has dropped after a day, and a paste that the first life typed on from.

Two lives that paste the very same text in the same place, with a `base`, still pass for one. That text then stands once, whole.

**Independent reading.** On real peers that were put back with their memory, "Valve 2 OPEN to 10" and "V" were kept beside the first life's longer append. An append of just the same length was not, in five runs of five:
the same line stood once, and another line left the peers different, with no report. Nothing had proved the revert, so no stubs were compared. That is [another bug](revert-with-memory-used-ids-twice.md).
