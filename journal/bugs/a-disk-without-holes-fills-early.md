# A disk without sparse files is full before the peer expects it

- Class: hang
- State: open
- Found by: a reading of redb's source
- Test: none

**How it would show.** On NTFS or exFAT, a commit fails for lack of room although the peer's own checks have found enough. Cleanup then cannot free any. It has not been tried.

**Cause.** redb doubles its file when it grows: one was 108 MiB long, with 54 used. `disk/room.rs` keeps back 16 MiB, which is enough only where the unused half takes no room.
