# Two stories can blame a peer that did as the manual says

- Class: wrong
- State: mended
- Found by: the stories `give_up`, seed 841493960, and `commands`, seed 841493963, at 3bc69b57
- Test: the stories `give_up` and `commands`

**How it showed.** The first broke R5: an edit to a document that was given up was reported as `refused`, with its text and the cause `give-up`.
The second broke A9 and W4: after its token's file was damaged and put back from the spare, a peer answered 400 to 2,429 requests for its status, until its next start.

**Cause.** By reading, both are the rig's. `rules/outcomes.py` lets only a peer that is out for good report `refused`.
`laptop.py` reads the token once for each process and thread, so a thread that reads it just before the peer has mended it goes on sending a malformed header.

**Fix.** [Both checks have changed](../changed-checks/stories-that-blamed-sound-peers.md).
