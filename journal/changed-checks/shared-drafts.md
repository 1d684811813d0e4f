# Changed checks: tabs that share a draft

None has a second reader's verdict yet.

| What changed | Why it is as strict |
|---|---|
| `an edit does not pass for saved because another tab has saved less under its id` hides the takeover from the first tab. | The steps and the claim are the same. A tab that sees the takeover now sends nothing, so it could not run. |
| `nor, for its %s, because what was saved under it is gone` is replaced by `a tab that learns from %s…`. | It needed a tab that sends after it has seen a takeover. The new test demands the same list, and that neither tab sends anything. |
| `it is listed once, however many keys…` expects the typing on the list at the first key, as perhaps saved. | It still demands one entry, and none as taken back for a key that deletes other text. It no longer demands that such a key lists nothing. |
| `a delete that is undone while another tab sends it…` plays no answer from the peer. | It demands the same list, and that no edit is sent. |
| `takeovers.test.ts` draws the weights of its actions, pauses, drops at an edit and kills of the peer. | It has its three claims, and that each editor ends with the peer's text. |
