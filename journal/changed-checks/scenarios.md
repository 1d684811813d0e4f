# Changed checks: `unchecked` in scenarios

| What changed | Why it is as strict |
|---|---|
| Simulated and real scenarios tell the checker which checkpoint a peer has read to be stable (`Record::read_stable`). So they accept `unchecked` where cleanup has passed the author, and has taken a marker that the edit names. | The old check [was wrong](../bugs/scenarios-refute-a-true-unchecked.md): it said that cleanup had waited for a peer that was removed so that it need not. The rule is the one that the fuzzer and the scripted tests have always had, and its code is unchanged. By that rule cleanup never counts as waiting for a peer that has lost a disk. Any other `unchecked` for which cleanup did wait still fails, and a unit test holds that such a peer gets no excuse. Real mode is a little stricter than the fuzzer: it does not excuse a peer that read of the stable checkpoint and caught up in one poll. |

## Verdict of an independent reader

**The old check was wrong, and the new one is as strict as the promise.** The protocol and the frozen check both allow this `unchecked`. In a scenario nothing ever set `passed_by`, so the rule could not apply.
`early-removal.toml` fails in the simulator at 14b8a757 with just that complaint, and passes at 2eaeb763. No scenario, seed or limit has changed, and the excuse still needs a marker that the edit names, in the cut that passed its author.

It is wider than it need be in two ways, both as in the fuzzer. It covers any peer that has ever lost a disk, for good. And it takes the peer's own word for what it read to be stable, though a cleanup that came too early fails another check.
Real mode was read, and not run.
