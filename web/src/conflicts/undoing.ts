// A settlement is a step of the editor's undo history. The peer takes it back, since the conflict must return with its text.

import { invertedEffects, isolateHistory, undo } from "@codemirror/commands";
import { StateEffect, type Transaction } from "@codemirror/state";
import { EditorView, ViewPlugin } from "@codemirror/view";
import { explain } from "../peer/api";
import type { Conflict } from "../peer/types";
import { refusal, settle, takeBack } from "./list";

const step = StateEffect.define<{ conflict: Conflict; text?: string; isSettled: boolean }>();
const stepsOf = ({ effects }: Transaction) => effects.flatMap((effect) => (effect.is(step) ? [effect.value] : []));

/** A quick redo must not overtake its undo. */
let requests = Promise.resolve();

export const settlementHistory = [
  invertedEffects.of((done) => stepsOf(done).map((it) => step.of({ ...it, isSettled: !it.isSettled }))),
  EditorView.updateListener.of(({ transactions }) => {
    for (const transaction of transactions) {
      const isFromHistory = transaction.isUserEvent("undo") || transaction.isUserEvent("redo");
      if (isFromHistory || transaction.isUserEvent("input")) refusal.value = undefined;
      for (const { conflict, text, isSettled } of isFromHistory ? stepsOf(transaction) : [])
        requests = requests
          .then(() => (isSettled ? settle(conflict, text) : takeBack(conflict)))
          .catch((error) => void (refusal.value = `Not ${isSettled ? "redone" : "undone"}: ${explain(error)}`));
    }
  }),
  ViewPlugin.define(() => ({ destroy: () => (refusal.value = undefined) })),
];

export function noteSettlement(view: EditorView, conflict: Conflict, text?: string): void {
  view.dispatch({ effects: step.of({ conflict, text, isSettled: true }), annotations: isolateHistory.of("full") });
}

/** Whether an undo would take back a settlement. */
export function isSettlementLast({ state }: EditorView): boolean {
  let isSo = false;
  undo({ state, dispatch: (transaction) => (isSo = stepsOf(transaction).length > 0) });
  return isSo;
}
