// Lines of Arabic or Hebrew run from the right, and so does the cursor in them.

import { RangeSetBuilder } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { directionOf, hasRightToLeft } from "../direction";

const fromTheRight = Decoration.line({ attributes: { dir: "rtl" } });

function draw({ state: { doc }, viewport }: EditorView): DecorationSet {
  const marks = new RangeSetBuilder<Decoration>();
  for (let number = doc.lineAt(viewport.from).number; number <= doc.lineAt(viewport.to).number; number++) {
    const { from, text } = doc.line(number);
    if (hasRightToLeft(text.slice(0, 1000)) && directionOf(text) === "rtl") marks.add(from, from, fromTheRight);
  }
  return marks.finish();
}

export const lineDirection = [
  EditorView.perLineTextDirection.of(true),
  ViewPlugin.define(
    (view) => ({
      drawn: draw(view),
      update({ docChanged, viewportChanged }: ViewUpdate) {
        if (docChanged || viewportChanged) this.drawn = draw(view);
      },
    }),
    { decorations: (plugin) => plugin.drawn },
  ),
];
