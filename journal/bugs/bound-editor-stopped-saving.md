# The CodeMirror binding stopped saving, and said that all was saved

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a bound editor goes on saving after %s`, `a listener that answers a change with an edit leaves every editor in step` and `typing in the editor of a closed document is handed back, and the editor takes no more` in `web/tests/client.test.ts`

**How it showed.** A page bound an editor with `syncWith`, and then called `edit` once, or had a second editor. From then on typing stayed in the editor alone, while `isSaved` was true.

**Cause.** An editor heard only of the peer's changes. Its next change then had the wrong length and threw, and CodeMirror turns off a plugin that throws.
Three more ways led there: a change that another extension marks as remote, a listener that edits while others are yet to hear, and typing after `close`.

**Fix.** An editor is bound by `bind`, and hears of every change but its own, in the order made. The binding knows the document's changes by an annotation of its own.
What it cannot save goes to `onUnsaved`, and the editor becomes read-only. A listener that throws no longer keeps the others from hearing.

**Not chosen.** To tell `onChange` of every `edit` would be shorter, but a program that answers each change with an edit would then never end.

**Cost.** One more method in the package.
