// Characters that would be invisible are drawn in boxes. Boxes are slow, and a file can hold any number of them. So a
// run of one character is one box, and beyond those nearest to the cursor the text is only tinted.

import type { Range } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  type EditorView,
  ViewPlugin,
  type ViewUpdate,
  WidgetType,
} from "@codemirror/view";
import { splitsLineEnd } from "./line-ends";

const INVISIBLE =
  /([\0-\x08\x0b-\x1f\x7f-\x9f\xad\u061c\u200b\u200e\u200f\u2028\u2029\u202d\u202e\u2066\u2067\u2069\ufeff\ufff9-\ufffc])(?:\1{7,}(?!\n))?/g;
const MOST_BOXES = 1000;

const unboxed = Decoration.mark({
  class: "unboxed",
  attributes: { title: "This has control characters. They are drawn when the cursor is near." },
});

class Box extends WidgetType {
  constructor(
    readonly code: number,
    readonly times: number,
  ) {
    super();
  }

  eq({ code, times }: Box): boolean {
    return code === this.code && times === this.times;
  }

  /** Serial instruments end each reading with a carriage return alone. */
  get lineBreaks(): number {
    return this.code === 13 ? 1 : 0;
  }

  toDOM(): HTMLElement {
    // Few fonts have the symbol for a carriage return.
    const symbol = this.code === 13 ? "CR" : this.code < 32 ? String.fromCharCode(0x2400 + this.code) : "•";
    const box = Object.assign(document.createElement("span"), {
      className: "cm-specialChar",
      title: `Control character U+${this.code.toString(16).toUpperCase().padStart(4, "0")}`,
      textContent: this.times > 1 ? `${symbol} …` : symbol,
    });
    if (this.lineBreaks === 0) return box;
    const broken = document.createElement("span");
    broken.append(box, document.createElement("br"));
    return broken;
  }

  ignoreEvent(): boolean {
    return false;
  }
}

function draw({ state, visibleRanges }: EditorView): DecorationSet {
  // With the cursor inside a box, each key would land at the box's end, ahead of the last.
  const { from: start, to: end } = state.selection.main;
  const stretches = visibleRanges.flatMap(({ from, to }) => {
    const cuts = [from, ...[start, end].filter((at) => from < at && at < to), to];
    return cuts.slice(1).map((to, index) => ({ from: cuts[index], to }));
  });
  const found = stretches.flatMap(({ from, to }) =>
    Array.from(state.sliceDoc(from, to).matchAll(INVISIBLE), ({ 0: run, index }) => ({ from: from + index, run })),
  );
  const all = found.filter(({ from }) => !splitsLineEnd(state.doc, from + 1));
  const beforeCursor = all.filter(({ from }) => from < state.selection.main.head).length;
  const first = Math.max(0, Math.min(beforeCursor - MOST_BOXES / 2, all.length - MOST_BOXES));
  const marks: Range<Decoration>[] = all
    .slice(first, first + MOST_BOXES)
    .map(({ from, run }) =>
      Decoration.replace({ widget: new Box(run.charCodeAt(0), run.length) }).range(from, from + run.length),
    );
  for (const rest of [all.slice(0, first), all.slice(first + MOST_BOXES)]) {
    if (rest.length > 0) marks.push(unboxed.range(rest[0].from, rest.at(-1)!.from + rest.at(-1)!.run.length));
  }
  return Decoration.set(marks, true);
}

export const controlCharacters = ViewPlugin.define(
  (view) => ({
    drawn: draw(view),
    update({ docChanged, viewportChanged, selectionSet }: ViewUpdate) {
      if (docChanged || viewportChanged || (selectionSet && this.drawn.size > 0)) this.drawn = draw(view);
    },
  }),
  { decorations: (plugin) => plugin.drawn },
);
