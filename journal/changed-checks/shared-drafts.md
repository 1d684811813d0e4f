# Changed checks: tabs that share a draft

| What changed | Why it is as strict |
|---|---|
| `an edit does not pass for saved because another tab has saved less under its id` hides the takeover from the first tab. | The steps and the claim are the same. A tab that sees the takeover now sends nothing, so it could not run. |
| `nor, for its %s, because what was saved under it is gone` is replaced by `a tab that learns from %s…`. | It needed a tab that sends after it has seen a takeover. The new test demands the same list, and that neither tab sends anything. |
| `it is listed once, however many keys…` expects the typing on the list at the first key, as perhaps saved. | It still demands one entry, and none as taken back for a key that deletes other text. It no longer demands that such a key lists nothing. |
| `a delete that is undone while another tab sends it…` plays no answer from the peer. | It demands the same list, and that no edit is sent. |
| `takeovers.test.ts` draws the weights of its actions, pauses, drops at an edit and kills of the peer. | It has its three claims, and that each editor ends with the peer's text. |

## Verdicts

By a tester who did not write the change, in the order of the table.

1. **As strict.** The claim is the same, on the one path where a tab still sends. The other path has the new test.
2. **As strict.** The same typing must be listed, and nothing sent. Neither test has its story with the takeover hidden, and there [an edit does pass for saved](../bugs/woken-tab-went-on-with-shared-typing.md), as it did before.
3. **Not as strict, by design.** One claim is turned round, and that is the fix's recorded cost. Its later keys now delete saved text, so no test has several keys that take typing back. Nothing that P1 promises is given up.
4. **As strict.** The list is the same, and it also demands that nothing is sent.
5. **Stricter.** 200 fresh runs pass. But its tabs see each other's writes at once, so it never draws a takeover that goes unseen, which is where the faults are left.
