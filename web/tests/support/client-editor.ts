// What a user of the TypeScript package would write.

import { Transaction } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { type LiveDocument, open, type Unsaved } from "../../src/client";
import { syncWith } from "../../src/client/codemirror";

export const views: EditorView[] = [];
export const unsaved: Unsaved[] = [];
export const remote = Transaction.remote.of(true);
export let log: LiveDocument;

export async function show(token: string): Promise<void> {
  log = await open({ url: location.origin, token, name: "log", onUnsaved: (it) => unsaved.push(it) });
  addView();
}

export function addView(): void {
  views.push(new EditorView({ parent: document.body, doc: log.text, extensions: [syncWith(log)] }));
  views[0].focus();
}
