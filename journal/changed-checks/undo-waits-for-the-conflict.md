# Changed check: two people undo once their conflict shows

In three tests of `web/tests/keys.test.ts`, two people type over "120" while apart, meet, and undo. Their setup, `bothTypeOver`, now also waits until both editors mark the conflict. Their keys and demands are unchanged.

They used to undo as soon as the text read "135140". Until the mark comes, the editor has just what it would have if a colleague had lengthened "135".
So they demanded [the bug](../bugs/undo-ignored-a-typed-correction.md) that makes "4500" of "5500". An undo in that moment now changes nothing, which `undo and redo put nothing beside a rival that is marked late` checks.

**Second reader's verdict: weaker, as the cost of the fix.** Read, and not run. The old demand cannot hold together with the fix, since the editor sees the same changes in both cases. Once the mark shows, the tests are as strict.
An undo before the mark now uses up its step: the new test demands that later undos change nothing either. Both numbers then stay, under their conflict.
