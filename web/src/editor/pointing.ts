// A link to a search hit or a passage only points it out. Its user did not make that selection, so no key may replace
// it: until they put the cursor somewhere, the editor is a page to read, in which Space scrolls and Ctrl C copies.

import { EditorSelection, EditorState, Prec, StateEffect, StateField, Transaction } from "@codemirror/state";
import { Decoration, EditorView, keymap, showPanel, ViewPlugin, WidgetType } from "@codemirror/view";
import type { Range } from "../sync/runs";

const point = StateEffect.define<boolean>();

class Caret extends WidgetType {
  toDOM(): HTMLElement {
    return Object.assign(document.createElement("span"), { className: "caret" });
  }
}

/** For a cursor that the browser does not draw. */
export const caret = Decoration.widget({ widget: new Caret() });

function hint() {
  const textContent = "To edit, click in the text or press Enter.";
  return { dom: Object.assign(document.createElement("p"), { className: "hint", textContent }) };
}

const isPointing = StateField.define<boolean>({
  create: () => false,
  update(was, transaction) {
    // No key that moves or widens the selection ends it: a reader scrolls and searches with those.
    const isOwnEdit = transaction.docChanged && !!transaction.selection && !transaction.annotation(Transaction.remote);
    return transaction.effects.find((effect) => effect.is(point))?.value ?? (was && !isOwnEdit);
  },
  provide: (field) => [
    EditorView.editable.from(field, (isOn) => !isOn),
    showPanel.from(field, (isOn) => (isOn ? hint : null)),
    EditorView.decorations.compute([field, "selection"], (state) => {
      const { empty, head } = state.selection.main;
      return Decoration.set(state.field(field) && empty ? caret.range(head) : []);
    }),
  ],
});

function beginEditing(view: EditorView, anchor = view.state.selection.main.to): boolean {
  if (!view.state.field(isPointing)) return false;
  view.dispatch({ selection: { anchor }, effects: point.of(false) });
  // Firefox takes no typing in an element that had the focus before it became editable.
  view.contentDOM.blur();
  view.focus();
  return true;
}

/** A panel or a notice can come after the link was followed, and take the room where its passage was. */
const keepInView = ViewPlugin.define((view) => {
  let height = 0;
  const observer = new ResizeObserver(() => {
    const { from } = view.state.selection.main;
    const depth = view.lineBlockAt(from).top + view.documentTop - view.scrollDOM.getBoundingClientRect().top;
    const wasInView = depth + view.lineBlockAt(from).height > 0 && depth < height;
    if (view.state.field(isPointing) && wasInView && view.scrollDOM.clientHeight < height)
      view.dispatch({ effects: EditorView.scrollIntoView(from, { y: "center" }) });
    height = view.scrollDOM.clientHeight;
  });
  observer.observe(view.scrollDOM);
  return { destroy: () => observer.disconnect() };
});

export const pointing = [
  isPointing,
  keepInView,
  EditorState.transactionFilter.of((transaction) => {
    const isKey = ["input", "delete", "move"].some((event) => transaction.isUserEvent(event));
    const isRefused = isKey && !transaction.isUserEvent("input.replace") && transaction.startState.field(isPointing);
    return isRefused ? [] : transaction;
  }),
  Prec.high(keymap.of([{ key: "Enter", run: (view) => beginEditing(view) }])),
  EditorView.domEventObservers({
    mousedown: (event, view) => void (event.button === 0 && beginEditing(view, view.posAtCoords(event, false))),
  }),
];

/** Selects a stretch, and brings it to the middle of the screen. */
export function pointOut(view: EditorView, { from, to }: Range): void {
  view.dispatch({
    selection: EditorSelection.range(from, to),
    effects: [point.of(true), EditorView.scrollIntoView(from, { y: "center" })],
  });
}
