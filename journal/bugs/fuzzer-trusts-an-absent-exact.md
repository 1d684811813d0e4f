# The fuzzer refuted a follower's `moved` by the provisional `exact` of a peer that was away

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: none, since that check is gone

**How it showed.** Fuzz seeds failed with "while a member is away: … Moved …, of an edit that kept its place": 1573456024 at 7e50cb6, and 400417920 at bbf6b4a.

**Cause.** The fault was the check's. The edits hung on text of the peer that was away, and that passage lost its anchor after they were typed, so `moved` is what the [rule](../../docs/protocol.md#reports) asks for.
But the check took a follower's `moved` only if its anchor's author did not say `exact`. That author still had the report from before its edit died.

**Fix.** Every follower's `moved` now needs a reason in what was issued (`rigs/lab/src/fuzz/followers.rs`), whatever anyone reports. With that, the provisional `exact` of the peer that is kept away refutes nothing
until it is back. [The change](../changed-checks/reports.md) is listed.

**Cost.** None.

**Since.** f599a43b judges each report by what its author could see, and no longer by the reports of others.
