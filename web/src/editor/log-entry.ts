import { isolateHistory } from "@codemirror/commands";
import type { EditorView } from "@codemirror/view";
import { utc } from "../format";

/** Starts an entry at the end of the document, headed with the time and the writer's name. */
export function addLogEntry(view: EditorView, name: string): void {
  const { doc, readOnly } = view.state;
  if (readOnly) return;
  const ending = doc.sliceString(Math.max(0, doc.length - 4)).replaceAll("\r", "");
  const usualGap = doc.length === 0 || ending.endsWith("\n\n") ? "" : ending.endsWith("\n") ? "\n" : "\n\n";
  // Whoever began an entry that is still empty is about to type at the very end, and needs a line for it.
  const gap = usualGap === "" && doc.lines > 2 && doc.line(doc.lines - 2).text.startsWith("## ") ? "\n\n" : usualGap;
  const insert = `${gap}## ${utc(Date.now() / 1000)}, ${name}\n\n`;
  view.dispatch({
    changes: { from: doc.length, insert },
    selection: { anchor: doc.length + insert.length },
    annotations: isolateHistory.of("full"),
    scrollIntoView: true,
  });
  view.focus();
}
