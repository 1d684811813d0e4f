# Changed checks: `unchecked` in scenarios

| What changed | Why it is as strict |
|---|---|
| Simulated and real scenarios tell the checker which checkpoint a peer has read to be stable (`Record::read_stable`). So they accept `unchecked` where cleanup has passed the author, and has taken a marker that the edit names. | The old check [was wrong](../bugs/scenarios-refute-a-true-unchecked.md): it said that cleanup had waited for a peer that was removed so that it need not. The rule is the one that the fuzzer and the scripted tests have always had, and its code is unchanged. By that rule cleanup never counts as waiting for a peer that has lost a disk. Any other `unchecked` for which cleanup did wait still fails, and a unit test holds that such a peer gets no excuse. Real mode is a little stricter than the fuzzer: it does not excuse a peer that read of the stable checkpoint and caught up in one poll. |
