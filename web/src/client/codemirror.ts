// Binds a CodeMirror editor to a live document.

import { Annotation, Compartment, EditorState, type Extension, Prec, Transaction } from "@codemirror/state";
import { type EditorView, ViewPlugin } from "@codemirror/view";
import { wholeCharacters } from "../editor/whole-characters";
import type { LiveDocument } from "./index.js";

/** Other extensions set `Transaction.remote` too, so that does not prove that the document has a change. */
const fromTheDocument = Annotation.define<true>();

/** One plugin for each document, so that it lives through a reconfiguration and hears of that transaction's changes. */
const plugins = new WeakMap<LiveDocument, Extension>();

/** The editor must be made with `doc: document.text`, with no `await` between reading that and making it. */
export function syncWith(document: LiveDocument): Extension {
  if (!plugins.has(document)) plugins.set(document, pluginFor(document));
  return [EditorState.lineSeparator.of("\n"), wholeCharacters(), plugins.get(document)!];
}

function pluginFor(document: LiveDocument): Extension {
  const lock = new Compartment();
  const plugin = ViewPlugin.define((view) => {
    const annotations = [fromTheDocument.of(true), Transaction.remote.of(true), Transaction.addToHistory.of(false)];
    const binding = document.bind(
      (changes) => view.dispatch({ changes, annotations, filter: false }),
      () => isIdle(view),
    );
    // The plugin lives on, to hand back what a program dispatches to the locked editor.
    const stopTyping = () => {
      binding.end();
      queueMicrotask(() => view.dispatch({ effects: lock.reconfigure(Prec.highest(EditorState.readOnly.of(true))) }));
    };
    if (!view.state.doc.eq(document.text)) {
      stopTyping();
      reportError(new Error("the editor does not begin with the document's text"));
    }
    return {
      update({ transactions }) {
        for (const it of transactions.filter((it) => it.docChanged && !it.annotation(fromTheDocument)))
          if (!binding.edit(it.changes, it.startState.doc)) stopTyping();
      },
      destroy: () => binding.end(),
    };
  });
  return [lock.of([]), plugin];
}

/** No transaction may begin during an update, and only by refusing one does CodeMirror say that it is in one. */
function isIdle(view: EditorView): boolean {
  try {
    view.update([]);
    return true;
  } catch {
    return false;
  }
}
