// A paste or a "Replace" leaves the words that it does not change. So they keep their authors, and colleagues' cursors stay.

import { EditorState, Transaction } from "@codemirror/state";
import { narrowed } from "../sync/paste";

export const pasting = EditorState.transactionFilter.of((transaction) => {
  if (!transaction.isUserEvent("input.paste") && !transaction.isUserEvent("input.replace")) return transaction;
  const { startState, changes, newSelection, effects, scrollIntoView } = transaction;
  const userEvent = transaction.annotation(Transaction.userEvent);
  return { changes: narrowed(startState.doc, changes), selection: newSelection, effects, scrollIntoView, userEvent };
});
