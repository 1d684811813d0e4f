# On a full disk, a read showed another's delete, which a power cut then took back

- Class: wrong
- State: open
- Found by: the check from outside, seed 8532666 with folders, at 988ee398
- Test: none

**How it showed.** As `deleted-stays`. A peer's disk filled just as another's delete arrived. 80 ms later an unconfirmed read there lacked the deleted text, though no socket had been told of that.
After a power cut that undid unsynced writes, the peer showed the text again, unconfirmed, until it had caught up 0.2 s later. Nothing was lost. That peer still held every folder.

**Cause.** Not traced. The read probably came from the stand-in, which opens whatever is in the files. So a write that failed, or was never synced, may have been left in the log.
