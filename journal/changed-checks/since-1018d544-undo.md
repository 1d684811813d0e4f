# Changed checks: undo and the tour

| Check | Change | Why |
|---|---|---|
| `a rival whose wording has yet to come`, in `undo.test.ts` | It is now `a rival whose wording comes late`. Marks in its neighbours carry both wordings. | It demanded that undo guess before the rival's wording had come, which is [the bug](../bugs/undo-ignored-a-typed-correction.md). `whose mark lacks a wording so far` demands the opposite. |
| `bothTypeOver`, in `web/tests/keys.test.ts` | It also waits until both panels have both wordings. | The same. The keys and demands are unchanged. |
| `its story holds through typing…`, in `tour.test.ts` | It waits for the new plan in both frames before it types. | It waited only for the ship's, and typed into the station's old plan. |
| `unsaved.test.ts` | The colleague sends one patch again. | As at 1018d544. |
| The page's random colleague | Its paste may be refused as `base-too-old`, if some of the text that it covers has been deleted meanwhile. | The API says so, and the test failed whenever a delete happened to arrive in that moment. |
| The same | A paste that crosses nothing must give just the pasted text. | [The third reading](since-1018d544-third-reading.md) found that it believed the peer. |
