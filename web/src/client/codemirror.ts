// Binds a CodeMirror editor to a live document.

import { Annotation, Compartment, EditorState, type Extension, Prec, Transaction } from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import type { LiveDocument } from "./index.js";

/** Other extensions set `Transaction.remote` too, so that does not prove that the document has a change. */
const fromTheDocument = Annotation.define<true>();

/** The editor must be made with `doc: document.text`, with no `await` between reading that and making it. */
export function syncWith(document: LiveDocument): Extension {
  const lock = new Compartment();
  const plugin = ViewPlugin.define((view) => {
    const annotations = [fromTheDocument.of(true), Transaction.remote.of(true), Transaction.addToHistory.of(false)];
    // No transaction may begin during an update.
    const stopTyping = () =>
      queueMicrotask(() => view.dispatch({ effects: lock.reconfigure(Prec.highest(EditorState.readOnly.of(true))) }));
    if (!view.state.doc.eq(document.text)) {
      stopTyping();
      throw new Error("the editor does not begin with the document's text");
    }
    const binding = document.bind((changes) => view.dispatch({ changes, annotations, filter: false }));
    return {
      update({ transactions }) {
        for (const it of transactions.filter((it) => it.docChanged && !it.annotation(fromTheDocument)))
          if (!binding.edit(it.changes, it.startState.doc)) stopTyping();
      },
      destroy: () => binding.end(),
    };
  });
  return [EditorState.lineSeparator.of("\n"), lock.of([]), plugin];
}
