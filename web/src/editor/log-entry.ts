import { isolateHistory } from "@codemirror/commands";
import type { EditorView } from "@codemirror/view";
import { utc } from "../format";

/** Starts an entry at the end of the document, headed with the time and the writer's name. */
export function addLogEntry(view: EditorView, name: string): void {
  const { doc, readOnly } = view.state;
  if (readOnly) return;
  const heading = `## ${utc(Date.now() / 1000)}, ${name}\n\n`;
  const { head } = view.state.selection.main;
  // A second press finds the cursor in the entry that the first has made.
  const isAtTheEnd = ["", "\n"].includes(doc.sliceString(head, head + 2));
  if (isAtTheEnd && doc.sliceString(head - heading.length, head) === heading) return view.focus();
  const ending = doc.sliceString(Math.max(0, doc.length - 4)).replaceAll("\r", "");
  // A colleague may be about to type at the very end, and needs a line for it.
  const isEntryEmpty = ending.endsWith("\n\n") && doc.line(doc.lines - 2).text.startsWith("## ");
  const gap = doc.length === 0 ? "" : ending.endsWith("\n") && !isEntryEmpty ? "\n" : "\n\n";
  const insert = gap + heading;
  view.dispatch({
    // The entry is typed in front of its own line break, so one that a colleague adds unseen cannot come into it.
    changes: { from: doc.length, insert: doc.length === 0 || ending.endsWith("\n") ? `${insert}\n` : insert },
    selection: { anchor: doc.length + insert.length },
    annotations: isolateHistory.of("full"),
    scrollIntoView: true,
  });
  view.focus();
}
