// Where a document's conflicts stand. The editor keeps them in place through every change, and marks them. The preview and
// paper ask it.

import { type EditorState, StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView, WidgetType } from "@codemirror/view";
import type { Sheet } from "../editor/sheet";
import type { Conflict } from "../peer/types";
import type { Replica } from "../sync/replica";
import { parseSpan, type Range } from "../sync/runs";

interface Mark extends Range {
  /** From 1, in the order of the text. */
  number: number;
  wordings: string[];
}

/** Stands for a passage of which nothing visible is left. */
class Gap extends WidgetType {
  constructor(private readonly number: number) {
    super();
  }

  eq(other: Gap): boolean {
    return other.number === this.number;
  }

  toDOM(): HTMLElement {
    const gap = Object.assign(document.createElement("span"), { className: "conflict-gap" });
    gap.dataset.conflict = `${this.number}`;
    return gap;
  }
}

export const setMarks = StateEffect.define<Mark[]>();

export const conflictMarks = StateField.define<Mark[]>({
  create: () => [],
  update(marks, { changes, effects }) {
    for (const effect of effects) if (effect.is(setMarks)) return effect.value;
    if (changes.empty || marks.length === 0) return marks;
    return marks.map((it) => ({ ...it, from: changes.mapPos(it.from, -1), to: changes.mapPos(it.to, 1) }));
  },
  provide: (field) =>
    EditorView.decorations.compute([field], (state) => {
      const decorate = ({ from, to, number }: Mark) =>
        /^\n*$/.test(state.sliceDoc(from, Math.min(to, from + 100)))
          ? Decoration.widget({ widget: new Gap(number) }).range(from)
          : Decoration.mark({ attributes: { "data-conflict": `${number}` } }).range(from, to);
      return Decoration.set(state.field(field).map(decorate), true);
    }),
});

/** They are placed by id, since the editor may be a few changes ahead of the list, or behind it. */
export function showMarks(view: EditorView, replica: Replica, conflicts: Conflict[]): void {
  const { length } = view.state.doc;
  const marks = conflicts.flatMap(({ after, text, sides }, index) => {
    const from = after === null ? 0 : replica.locate([parseSpan(after)])?.to;
    if (from === undefined || from > length) return [];
    return {
      from,
      to: Math.min(from + text.length, length),
      number: index + 1,
      wordings: sides.map((it) => it.had),
    };
  });
  if (JSON.stringify(marks) !== JSON.stringify(view.state.field(conflictMarks)))
    view.dispatch({ effects: setMarks.of(marks) });
}

/** Marks each block of the preview that has any of a conflict. The sheet must show the editor's present text. */
export function markBlocks(sheet: Sheet, state: EditorState): void {
  const numbers = new Map<HTMLElement | undefined, number[]>();
  for (const { from, to, number } of state.field(conflictMarks)) {
    const starts = [...state.sliceDoc(from, to).matchAll(/\S.*/g)].map(({ index }) => from + index);
    for (const element of new Set((starts.length > 0 ? starts : [to]).map((at) => sheet.leafAt(at)?.element)))
      numbers.set(element, [...(numbers.get(element) ?? []), number]);
  }
  for (const element of marked.get(sheet) ?? []) if (!numbers.has(element)) delete element?.dataset.conflict;
  for (const [element, all] of numbers) {
    if (!element || element.dataset.conflict === all.join(" ")) continue;
    element.dataset.conflict = all.join(" ");
    // A row's label is drawn by its last cell, which cannot read the row's attributes.
    element.style.setProperty("--conflict", `"${all.join(", ")}"`);
  }
  marked.set(sheet, [...numbers.keys()]);
}

const marked = new WeakMap<Sheet, (HTMLElement | undefined)[]>();

/** The whole text, with each conflict between brackets that give its number. */
export function withConflictsNamed(state: EditorState): string {
  let [text, done] = ["", 0];
  for (const { from, to, number } of state.field(conflictMarks)) {
    const start = Math.max(from, done);
    text += `${state.sliceDoc(done, start)}[Conflict ${number}: ${state.sliceDoc(start, (done = Math.max(to, start)))}]`;
  }
  return text + state.sliceDoc(done);
}
