// A selection holds only text that its user chose, since the next key deletes it.

import { type ChangeSet, EditorSelection, EditorState, type SelectionRange, type Transaction } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import { caret } from "./pointing";

const selected = Decoration.mark({ class: "also-selected" });

/** Find's "Select all" makes several. A stray Ctrl-click makes none. */
export const severalSelections = [
  EditorState.allowMultipleSelections.of(true),
  EditorView.clickAddsSelectionRange.of(() => false),
  EditorView.decorations.compute(["selection"], ({ selection: { ranges, main } }) => {
    const others = ranges.filter((range) => range !== main);
    return Decoration.set(others.map(({ from, to }) => (from < to ? selected.range(from, to) : caret.range(from))));
  }),
  EditorView.updateListener.of(({ view, transactions }) => {
    if (transactions.some((it) => it.isUserEvent("select.search.matches"))) view.focus();
  }),
];

/** Left to itself, a selection takes in whatever replaces its text, and the next key would delete all that unseen. */
export function restOf({ ranges, mainIndex }: EditorSelection, changes: ChangeSet): EditorSelection | undefined {
  const isTouched = ({ empty, from, to }: SelectionRange) => !empty && changes.touchesRange(from, to);
  if (!ranges.some(isTouched)) return undefined;
  const rest = ranges.map((range) => (isTouched(range) ? restOfRange(range, changes) : range.map(changes)));
  return EditorSelection.create(rest, mainIndex);
}

function restOfRange({ from, to, head }: SelectionRange, changes: ChangeSet): SelectionRange {
  const ends: number[] = [];
  changes.iterGaps((before, after, length) => {
    const [start, end] = [Math.max(from, before), Math.min(to, before + length)];
    if (start < end) ends.push(start - before + after, end - before + after);
  });
  if (ends.length === 0) return EditorSelection.cursor(changes.mapPos(from, -1));
  const [first, last] = [ends[0], ends.at(-1)!];
  return head === to ? EditorSelection.range(first, last) : EditorSelection.range(last, first);
}

/** A selection from the history may have taken in a colleague's text, unless it has only what is being put back. */
export function isRestoredBy(transaction: Transaction, { from, to }: SelectionRange): boolean {
  if (!["undo", "redo", "select.undo", "select.redo"].some((event) => transaction.isUserEvent(event))) return false;
  let isPutBack = false;
  transaction.changes.iterChangedRanges((_from, _to, start, end) => (isPutBack ||= start <= from && to <= end));
  return !isPutBack;
}
