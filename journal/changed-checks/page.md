# Changed checks: the page, views and links

| Commit | What changed | Verdict |
|---|---|---|
| ce7ba01 | `unsaved.test.ts` expects "Saved on this laptop" of a lone peer, not "Held by everyone". | As strict. The old words were the bug, and a list that is not empty gives neither. |
| ce7ba01 | `unsaved.test.ts` brings back only the drafts, not all of `localStorage`. | As strict. The rest is the pass of an earlier run, and a stamp with which the draft would be removed before it is put to the test. |
| ce7ba01 | `return.test.ts` adds a line before "Go there", and restarts the ship with SIGTERM to rename it. | Stricter in the first. The second only sets the scene. |
| ce7ba01 | `passages.test.ts`, `seen.test.ts` and the test of `runs` follow new fields and arguments. | As strict: the same values are asserted. |
| fd0195d | A new scenario and a new unit test. | Nothing that was there changed. |
| 6734fd9 | `after_poll.rs` also judges `fresh` on previews. | Stricter: every document that it judged is judged as before. |

The reader replaced one test. The expected failure of a composition waited for the colleague's edit to be *shown*
in mid-composition, which the fix rules out. Its successor waits until the page has *received* it, and asserts the same text, in seven stories.
It also gave the mock report of `return.test.ts` the field `remains`, which 0fdaac3 added to the API, and without which one test failed.

A second reader found that successor **weaker** in one point: every story went on composing after the edit, where the old one ended at once. That story is
back, and passes. That the edit is no longer shown in mid-composition is the fix's recorded cost. The field `remains` was not checked.
