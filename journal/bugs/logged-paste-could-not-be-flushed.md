# A large paste filled the logs of a nearly full disk, and could never be flushed

- Class: hang
- State: mended
- Found by: an independent tester of the disk fixes, on real peers
- Cases: `large_pastes_fill_the_disk`
- Test: `a_commit_goes_past_the_logs_if_they_would_leave_no_room_to_flush_it` in `crates/protocol/src/store/tests/mod.rs`

**How it showed.** With 17 MiB free, a peer got a paste of 7.8 MB. The log and its copy left 2.5 MiB. From then on it said that its disk was full, although the text
was soon deleted and everyone was in contact.

**Cause.** A commit went past the logs only with less than 16 MiB free, however large it was. Only a flush can empty the logs, and that needs the room a third time.

**Fix.** The store is told how much is free. No more than a third of what is free beyond 16 MiB may gather in the logs.

**Cost.** With less than some 50 MiB free, a peer more often waits for a flush.

**Independent reading.** Read, and tried with [full voters](full-voters-rested-in-turn.md) on real peers, with pastes of up to 2 MB. Nothing was found.
