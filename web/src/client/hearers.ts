// Tells a document's editors and listeners of its changes, each once and in order, whatever they do meanwhile: one may
// throw, edit the document, or be busy with an update of its own.

import type { ChangeSet, Text } from "@codemirror/state";
import type { Step } from "../sync/replica";

export interface Hearer {
  listener(changes: ChangeSet, author: string | null): void;
  isReady(): boolean;
  isEditor: boolean;
  /** What it has, if it has applied all that it has heard. */
  text: Text;
  /** For an editor, these lead from `text` to the document's. */
  unheard: Step[];
}

export class Hearers {
  readonly all = new Set<Hearer>();
  private isTelling = false;
  private isRetryDue = false;

  note(step: Step, isFor: (hearer: Hearer) => boolean): void {
    if (step.changes.empty) return;
    for (const hearer of this.all) if (isFor(hearer)) hearer.unheard.push({ ...step });
  }

  /** Editors go first, so that a listener finds them up to date. */
  tell(later: (retry: () => void) => void = (retry) => queueMicrotask(retry)): void {
    if (this.isTelling) return;
    this.isTelling = true;
    for (let hearer; (hearer = this.next());) {
      const { changes, author } = hearer.unheard.shift()!;
      if (hearer.isEditor) hearer.text = changes.apply(hearer.text);
      try {
        hearer.listener(changes, author);
      } catch (error) {
        throwLater(error);
      }
    }
    this.isTelling = false;
    if (this.isRetryDue || ![...this.all].some(({ unheard }) => unheard.length > 0)) return;
    this.isRetryDue = true;
    later(() => {
      this.isRetryDue = false;
      this.tell((retry) => setTimeout(retry));
    });
  }

  private next(): Hearer | undefined {
    const waiting = [...this.all].filter((it) => it.unheard.length > 0 && it.isReady());
    return waiting.find(({ isEditor }) => isEditor) ?? waiting[0];
  }
}

/** Reports it as uncaught, without stopping the caller. */
function throwLater(error: unknown): void {
  queueMicrotask(() => {
    throw error;
  });
}
