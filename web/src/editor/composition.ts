// If the line on which an input method is composing is drawn anew, the browser forgets which text is the draft, and
// leaves that beside its result. So the peer's changes to that line wait until the composition ends, and later ones
// wait behind them. The replica has them already: typing is carried over them, and saved as usual.

import type { ChangeSet, Transaction } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import { carryOver } from "../sync/patches";
import type { Step } from "../sync/replica";

/** A composition that has rested this long is ended, so that others' edits do not wait for good. */
const LONGEST_REST_MS = 15_000;
const LOOK_MS = 100;

/** The editor's text lags behind its replica's. */
export const isHoldingBack = signal(false);

export class HeldChanges {
  private steps: Step[] = [];
  private typedAt = 0;
  private beginsLine = false;

  constructor(
    private readonly view: EditorView,
    private readonly show: (step: Step) => void,
  ) {}

  get isEmpty(): boolean {
    return this.steps.length === 0;
  }

  receive(step: Step): void {
    if (this.steps.length > 0) return void this.steps.push(step);
    if (!this.view.compositionStarted || !this.disturbs(step.changes)) return this.show(step);
    // A word that was opened again is a draft before any of it has changed.
    if (!this.view.composing) this.typedAt = performance.now();
    this.steps.push(step);
    isHoldingBack.value = true;
    setTimeout(() => this.look(), LOOK_MS);
  }

  /** What a change to the editor's text does to the replica's. */
  carry(transaction: Transaction, changes = transaction.changes): ChangeSet {
    const { startState } = transaction;
    if (transaction.isUserEvent("input.type.compose.start"))
      changes.iterChangedRanges((from) => (this.beginsLine = from === startState.doc.lineAt(from).from));
    this.typedAt = performance.now();
    return carryOver(changes, this.steps);
  }

  private disturbs(changes: ChangeSet): boolean {
    const line = this.view.state.doc.lineAt(this.view.state.selection.main.head);
    const mayBeginLine = this.beginsLine || !this.view.composing;
    let disturbs = false;
    changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
      const isPrefix = from === line.from && to === from && inserted.lines === 1 && !mayBeginLine;
      disturbs ||= from <= line.to && to >= line.from && !isPrefix;
    });
    return disturbs;
  }

  private look(): void {
    const { view } = this;
    if (view.compositionStarted && view.hasFocus) {
      if (performance.now() - this.typedAt < LONGEST_REST_MS) return void setTimeout(() => this.look(), LOOK_MS);
      // That makes the draft final, and tells the input method so.
      view.contentDOM.blur();
      view.focus();
    }
    while (this.steps.length > 0) this.show(this.steps.shift()!);
    isHoldingBack.value = false;
  }
}
