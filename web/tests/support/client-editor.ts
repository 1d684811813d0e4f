// What a user of the TypeScript package would write.

import { EditorState, type Extension, StateEffect, Transaction } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";
import { type LiveDocument, open, type Unsaved } from "../../src/client";
import { syncWith } from "../../src/client/codemirror";

export const views: EditorView[] = [];
export const unsaved: Unsaved[] = [];
export const remote = Transaction.remote.of(true);
export { EditorState, EditorView, StateEffect, syncWith, ViewPlugin };
export const hooks = { onUnsaved(_unsaved: Unsaved) {} };
export let log: LiveDocument;

export async function show(token: string): Promise<void> {
  log = await open({
    url: location.origin,
    token,
    name: "log",
    onUnsaved: (it) => (unsaved.push(it), hooks.onUnsaved(it)),
  });
  addView();
}

export function addView(...more: Extension[]): void {
  views.push(new EditorView({ parent: document.body, doc: log.text, extensions: [more, syncWith(log)] }));
  views[0].focus();
}
