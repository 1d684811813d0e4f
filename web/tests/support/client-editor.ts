// What a user of the TypeScript package would write.

import { EditorView } from "@codemirror/view";
import { open } from "../../src/client";
import { syncWith } from "../../src/client/codemirror";

export async function show(token: string): Promise<void> {
  const log = await open({ url: location.origin, token, name: "log", onUnsaved: reportError });
  new EditorView({ parent: document.body, doc: log.text, extensions: [syncWith(log)] }).focus();
}
