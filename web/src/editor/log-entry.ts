// An entry is typed in front of a line break of its own. At the very end of the text it would share its place with whatever
// a colleague adds unseen, and the two would run together or split each other.

import { isolateHistory } from "@codemirror/commands";
import { EditorState, Facet, MapMode, StateEffect, StateField, Transaction } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { utc } from "../format";
import { splitsLineEnd } from "./line-ends";

/** How far above the end a heading is looked for, as in `seals/entries.rs`. */
const LONGEST_ENTRY = 4000;
/** An entry counts as finished so long after the time in its heading. */
const TYPED_WITHIN_MS = 30 * 60_000;

const writer = Facet.define<string, string>({ combine: ([name]) => name });

/** Whether the user's last typing is out of the editor for now. The cursor then only seems to be on the last line. */
const isTypingAway = Facet.define<() => boolean, () => boolean>({ combine: ([ask]) => ask });

const closedAt = StateEffect.define<number>({ map: (at, changes) => changes.mapPos(at, 1) });

/** Where the line break stands that closes the user's last entry. */
const closingBreak = StateField.define<number | null>({
  create: () => null,
  update: (at, { effects, changes }) =>
    effects.find((it) => it.is(closedAt))?.value ?? (at === null ? null : changes.mapPos(at, 1, MapMode.TrackAfter)),
});

/** Whether the text ends with an entry that no colleague is still typing. Their next key would run into a line in front of its break. */
function endsWithAnIdleEntry(state: EditorState): boolean {
  const lines = state.doc.sliceString(Math.max(0, state.doc.length - LONGEST_ENTRY)).split(/\r?\n/);
  const heading = lines.findLast((line) => /^#+ /.test(line)) ?? "";
  if (!/[0-2]\d:[0-5]\d/.test(heading)) return false;
  const [, day, time, name] = /^## (\S+) (\S+) UTC, (.*)$/.exec(heading) ?? [];
  const isRecent = Math.abs(Date.now() - Date.parse(`${day}T${time}Z`)) < TYPED_WITHIN_MS;
  return name === state.facet(writer) || !isRecent;
}

const closeTheLastLine = EditorState.transactionFilter.of((transaction) => {
  const { startState, changes, newDoc, newSelection } = transaction;
  const end = startState.doc.length;
  const isInput = transaction.isUserEvent("input") && !transaction.isUserEvent("input.replace");
  const onlyAdds = newDoc.length > end && changes.mapPos(end, -1) === end && !changes.touchesRange(-1, end - 1);
  if (!isInput || !onlyAdds || startState.doc.lineAt(end).length > 0 || newSelection.ranges.length > 1)
    return transaction;
  if (startState.facet(isTypingAway)()) return transaction;
  const added = newDoc.sliceString(end);
  const isOpen = !added.endsWith("\n");
  // Behind the break that closes the last entry, it could land under a colleague's new heading. A draft cannot be moved.
  const isUnderAnEntry = startState.field(closingBreak) === end - 1 || endsWithAnIdleEntry(startState);
  if (isUnderAnEntry && !transaction.isUserEvent("input.type.compose")) {
    const from = end - (splitsLineEnd(startState.doc, end - 1) ? 2 : 1);
    const insert = `\n${added.replace(/\r?\n$/, "")}`;
    return {
      changes: { from, insert },
      selection: { anchor: isOpen ? from + insert.length : end + insert.length },
      userEvent: transaction.annotation(Transaction.userEvent),
      scrollIntoView: true,
    };
  }
  if (!isOpen) return transaction;
  const closing = { changes: { from: newDoc.length, insert: "\n" }, effects: closedAt.of(newDoc.length) };
  return [transaction, { ...closing, selection: newSelection, sequential: true }];
});

/** What is begun on the empty last line gets its closing line break with the first key. */
export const logEntries = (name: string, isAway: () => boolean) => [
  writer.of(name),
  isTypingAway.of(isAway),
  closingBreak,
  closeTheLastLine,
];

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
    changes: { from: doc.length, insert: `${insert}\n` },
    effects: closedAt.of(doc.length + insert.length),
    selection: { anchor: doc.length + insert.length },
    annotations: isolateHistory.of("full"),
    scrollIntoView: true,
  });
  view.focus();
}
