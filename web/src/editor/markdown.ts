// Markdown highlighting, of only the lines that are drawn. Its cost does not grow with the document. The price is that
// a code fence which opens far above the screen is not noticed, so its lines may be coloured as prose.

import { RangeSetBuilder } from "@codemirror/state";
import { Decoration, type DecorationSet, type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { highlightTree, tagHighlighter, tags } from "@lezer/highlight";
import { parser } from "@lezer/markdown";

const highlighter = tagHighlighter([
  { tag: tags.heading1, class: "md-title" },
  { tag: tags.heading, class: "md-heading" },
  { tag: tags.strong, class: "md-strong" },
  { tag: tags.emphasis, class: "md-emphasis" },
  { tag: tags.monospace, class: "md-code" },
  { tag: [tags.link, tags.url], class: "md-link" },
  { tag: tags.quote, class: "md-quote" },
  { tag: tags.processingInstruction, class: "md-mark" },
]);

/** How far above the screen to look for the start of a code block. */
const LOOK_BACK = 8000;

/** The parser can take the square of a paragraph's length. Longer lines stay plain, and so does a screen of more text. */
const LONGEST_LINE = 3000;
const MOST_PARSED = 30_000;

const blankIfLong = (line: string) => (line.length > LONGEST_LINE ? " ".repeat(line.length) : line);

/** A fence that names a language opens a block, and a bare one is taken to do the opposite of the one before it. */
function blockStart({ state: { doc } }: EditorView, offset: number): number {
  const from = offset <= LOOK_BACK ? 0 : Math.min(offset, doc.lineAt(offset - LOOK_BACK).to + 1);
  let opened: number | undefined;
  for (const fence of doc.sliceString(from, offset).matchAll(/^ {0,3}(?:`{3,}|~{3,})(\S?)/gm)) {
    opened = fence[1] || opened === undefined ? from + fence.index : undefined;
  }
  return opened ?? offset;
}

function highlight(view: EditorView): DecorationSet {
  const marks = new RangeSetBuilder<Decoration>();
  for (const { from, to } of view.visibleRanges) {
    const start = blockStart(view, from);
    if (to - start > MOST_PARSED) continue;
    const tree = parser.parse(view.state.sliceDoc(start, to).split("\n").map(blankIfLong).join("\n"));
    const add = (first: number, last: number, classes: string) =>
      marks.add(start + first, start + last, Decoration.mark({ class: classes }));
    highlightTree(tree, highlighter, add, from - start);
  }
  return marks.finish();
}

export const markdown = ViewPlugin.define(
  (view) => ({
    marks: highlight(view),
    update(update: ViewUpdate) {
      const { from, to } = update.view.viewport;
      let isStale = update.viewportMoved;
      update.changes.iterChangedRanges(
        (_from, _to, start, end) => (isStale ||= end >= from - LOOK_BACK && start <= to),
      );
      this.marks = isStale ? highlight(view) : this.marks.map(update.changes);
    },
  }),
  { decorations: (plugin) => plugin.marks },
);
