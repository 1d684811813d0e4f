# A removed peer sent its crewmate no old copy for two minutes

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 1007025781, on 4b91c4b4 with read-only members added
- Test: `a_pause_shortens_when_the_link_proves_faster_and_never_grows` in `crates/protocol/src/replication/old_copies.rs`

**How it showed.** Two removed peers were linked, and both showed old copies. One had the other's edits within seconds. Its own stranded edit did not show on the other for 120 s, though its link was alive and had nothing queued. Nothing was lost.

**Cause.** The pause after each old copy is four times its crossing at the link's *estimated* rate. A debugger showed that the estimate of this LAN had fallen from 88 Mbit/s to 5 kbit/s just as 63 kB were sent.
They crossed in 13 s, and the pause was fixed at 400 s. Why the estimate fell was not traced.

**Fix.** The pause goes by the best estimate since the sending. The seed fails only on a build of its own day, so the fix was not run against it.
