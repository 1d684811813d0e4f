// Binds a CodeMirror editor to a live document.

import { EditorState, type Extension, Transaction } from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import type { LiveDocument } from "./index.js";

/** The editor must be made with `doc: document.text`, with no `await` between reading that and making it. */
export function syncWith(document: LiveDocument): Extension {
  const plugin = ViewPlugin.define((view) => {
    if (!view.state.doc.eq(document.text)) throw new Error("the editor does not begin with the document's text");
    const annotations = [Transaction.remote.of(true), Transaction.addToHistory.of(false)];
    return {
      update({ transactions }) {
        for (const it of transactions)
          if (it.docChanged && !it.annotation(Transaction.remote)) document.edit(it.changes);
      },
      destroy: document.onChange((changes) => view.dispatch({ changes, annotations, filter: false })),
    };
  });
  return [EditorState.lineSeparator.of("\n"), plugin];
}
