# The page saved a draft a second time on an old disk

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `typing that may have been saved does not go in again, though nothing stands in its place` in `web/src/sync/session.test.ts`

**How it showed.** A paste had reached the shore, but its tab closed before the answer. The folder was put back, and everyone then had the paste twice, with nothing listed.

**Cause.** The page took an untouched place as proof that the first try had not been saved. An old disk has yet to get it back.

**Fix.** Unless the peer is `confirmed`, such typing is listed.

**Cost.** So is a draft of over a day ago, on a laptop that was started at sea.

**Independent reading.** Read the change, and ran the finder's case again on real peers in Chromium. It holds, and nothing more was found.

**Since.** From e48dac92 on, such typing is listed on a confirmed disk too.
