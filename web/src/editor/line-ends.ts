// Line ends survive editing. A "\r" stays in the text, so that positions agree with the peer's, but the user never
// meets the one in "\r\n": it is not drawn, the cursor cannot rest after it, and it comes and goes with its "\n". Any
// other is drawn in a box, like all control characters, and ends its line on the screen.

import { type ChangeSpec, EditorSelection, EditorState, Prec, type Text, type Transaction } from "@codemirror/state";
import { Decoration, EditorView, keymap, MatchDecorator, ViewPlugin, type ViewUpdate } from "@codemirror/view";

export function splitsLineEnd(text: Text, offset: number): boolean {
  return offset > 0 && text.sliceString(offset - 1, offset + 1) === "\r\n";
}

function repairs(transaction: Transaction): ChangeSpec[] {
  const {
    changes,
    startState: { doc: before },
    newDoc: after,
  } = transaction;
  const usesCrlf = splitsLineEnd(before, before.line(1).to);
  const list: ChangeSpec[] = [];
  changes.iterChanges((fromBefore, toBefore, from, to, inserted) => {
    if (fromBefore === toBefore && splitsLineEnd(before, fromBefore)) {
      // A pattern's ^ and $ match there as well as at the line's true start or end. Anything else goes before the pair.
      const text = transaction.isUserEvent("input.replace") ? "" : inserted.toString().replace(/\r?\n/g, "\r\n");
      return void list.push({ from: from - 1, insert: text }, { from, to });
    }
    if (fromBefore < toBefore && splitsLineEnd(before, fromBefore) && !splitsLineEnd(after, from)) {
      list.push({ from: from - 1, to: from });
    }
    if (fromBefore < toBefore && splitsLineEnd(before, toBefore) && !splitsLineEnd(after, to)) {
      const isDeleteKey = transaction.isUserEvent("delete") && toBefore - fromBefore === 1 && from === to;
      list.push(isDeleteKey ? { from: to, to: to + 1 } : { from: to, insert: "\r" });
    }
    for (const { index } of usesCrlf ? inserted.toString().matchAll(/\n/g) : []) {
      if (!splitsLineEnd(after, from + index)) list.push({ from: from + index, insert: "\r" });
    }
  });
  return list;
}

const keepPairsWhole = EditorState.transactionFilter.of((transaction) => {
  const changes = repairs(transaction);
  if (changes.length > 0) return [transaction, { changes, sequential: true }];
  const { anchor, head } = transaction.newSelection.main;
  const isInside = (offset: number) => splitsLineEnd(transaction.newDoc, offset);
  if (!isInside(anchor) && !isInside(head)) return transaction;
  const isStep = transaction.isUserEvent("select") && !transaction.isUserEvent("select.pointer");
  const isStepRight = (offset: number) => isStep && offset === transaction.startState.selection.main.head + 1;
  const outside = (offset: number) => (!isInside(offset) ? offset : isStepRight(offset) ? offset + 1 : offset - 1);
  return [transaction, { selection: EditorSelection.single(outside(anchor), outside(head)), sequential: true }];
});

/** At the end of a line, End would look like a step to the right. */
const isAtLineEnd = ({ state }: { state: EditorState }) => splitsLineEnd(state.doc, state.selection.main.head + 1);

const hidden = Decoration.replace({});
const returnsOfPairs = new MatchDecorator({
  regexp: /\r/g,
  decoration: (_match, view, offset) => (splitsLineEnd(view.state.doc, offset + 1) ? hidden : null),
});

const hideReturnsOfPairs = ViewPlugin.define(
  (view) => ({
    decorations: returnsOfPairs.createDeco(view),
    update(update: ViewUpdate) {
      if (update.docChanged || update.viewportChanged) this.decorations = returnsOfPairs.createDeco(view);
    },
  }),
  { decorations: (plugin) => plugin.decorations },
);

export const lineEnds = [
  EditorState.lineSeparator.of("\n"),
  // A document of "\r\n" gets its returns back from `repairs`.
  EditorView.clipboardInputFilter.of((text) => text.replaceAll("\r\n", "\n")),
  keepPairsWhole,
  Prec.high(keymap.of([{ key: "End", run: isAtLineEnd, shift: isAtLineEnd }])),
  Prec.high(hideReturnsOfPairs),
];
