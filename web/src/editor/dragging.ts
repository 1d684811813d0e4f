// A browser drops the text as it was when the drag began, but what it deletes is the text as it is now. Whatever a
// colleague changed in between would be gone. So a move takes its text from the document, and a drag out of it only copies.

import { EditorState, type SelectionRange } from "@codemirror/state";
import { EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";

const DRAG_ID = "application/x-driftline-drag";

const movePresentText = EditorState.transactionFilter.of((transaction) => {
  if (!transaction.isUserEvent("move.drop")) return transaction;
  const parts: { from: number; to: number }[] = [];
  transaction.changes.iterChangedRanges((from, to) => parts.push({ from, to }));
  const [source, target] = [parts.find(({ from, to }) => from < to), parts.find(({ from, to }) => from === to)];
  // The text has been deleted meanwhile, or was dropped where it is.
  if (!source || !target) return [];
  const { startState } = transaction;
  const changes = startState.changes([source, { ...target, insert: startState.doc.slice(source.from, source.to) }]);
  const selection = { anchor: changes.mapPos(target.from, -1), head: changes.mapPos(target.from, 1) };
  return { changes, selection, userEvent: "move.drop" };
});

const onlyCopyToElsewhere = EditorView.domEventHandlers({
  beforeinput: ({ inputType }) => inputType === "deleteByDrag",
});

/** If the text around it is replaced, the dragged range turns inside out. CodeMirror would leave that drop to the browser. */
const dropNoReplacedText = ViewPlugin.fromClass(
  class {
    dragged?: SelectionRange;
    id?: string;

    update({ changes }: ViewUpdate): void {
      this.dragged = this.dragged?.map(changes);
    }
  },
  {
    eventHandlers: {
      dragstart({ dataTransfer }, view) {
        this.dragged = view.state.selection.main;
        this.id = String(Math.random());
        dataTransfer?.setData(DRAG_ID, this.id);
      },
      dragend() {
        this.dragged = undefined;
      },
      drop({ dataTransfer }, view) {
        // No end of a drag is announced if its line has been drawn anew, so a drop from elsewhere would pass for it.
        if (dataTransfer?.getData(DRAG_ID) !== this.id) view.contentDOM.dispatchEvent(new DragEvent("dragend"));
        return this.dragged !== undefined && this.dragged.from > this.dragged.to;
      },
    },
  },
);

export const dragging = [movePresentText, dropNoReplacedText, onlyCopyToElsewhere];
