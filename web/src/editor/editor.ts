// CodeMirror, bound to a session.

import { historyKeymap, insertNewline, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import { type ChangeDesc, Compartment, EditorSelection, EditorState, Transaction } from "@codemirror/state";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { toOffset } from "../sync/positions";
import type { Session } from "../sync/session";
import { authorColours, writtenBy } from "./authors";
import { lineEnds } from "./line-ends";
import { addLogEntry } from "./log-entry";
import { markdown } from "./markdown";
import { fromPeer, ownHistory } from "./undo";

const FIND_LABELS = {
  next: "Next",
  previous: "Previous",
  all: "Select all",
  "match case": "Match case",
  regexp: "Pattern",
  "by word": "Whole words",
  replace: "Replace",
  "replace all": "Replace all",
};

const access = new Compartment();
const follower = new Compartment();

export function createEditor(parent: HTMLElement, session: Session, me: string): EditorView {
  const newEntry = (view: EditorView) => (addLogEntry(view, me), true);
  const view = new EditorView({
    parent,
    doc: session.replica.shown,
    extensions: [
      ownHistory,
      access.of([]),
      follower.of([]),
      lineEnds,
      markdown,
      authorColours,
      search({ top: true }),
      placeholder("Start writing. Markdown works here."),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": session.doc, tabindex: "0" }),
      EditorState.phrases.of(FIND_LABELS),
      keymap.of([
        { key: "F2", run: newEntry },
        { key: "Mod-Enter", run: newEntry },
        { key: "Enter", run: insertNewline, shift: insertNewline },
        ...standardKeymap,
        ...historyKeymap,
        ...searchKeymap,
      ]),
    ],
    dispatchTransactions(transactions) {
      view.update(transactions);
      for (const transaction of transactions) {
        if (transaction.docChanged && !transaction.annotation(Transaction.remote)) session.type(transaction.changes);
      }
    },
  });
  session.onChanges = (changes, author) => {
    if (!changes.empty) view.dispatch(fromPeer(changes), { annotations: writtenBy.of(author) });
  };
  return view;
}

export function makeReadOnly(view: EditorView): void {
  view.dispatch({ effects: access.reconfigure(EditorState.readOnly.of(true)) });
}

/** Tells one listener of every change, whoever made it. Returns how to stop. */
export function followChanges(view: EditorView, listener: (changes: ChangeDesc) => void): () => void {
  view.dispatch({ effects: follower.reconfigure(EditorView.updateListener.of(({ changes }) => listener(changes))) });
  return () => view.dispatch({ effects: follower.reconfigure([]) });
}

/** Selects a stretch given in code points, and brings it to the middle of the screen. */
export function reveal(view: EditorView, position: number, length: number): void {
  const { doc } = view.state;
  const range = EditorSelection.range(toOffset(doc, position), toOffset(doc, position + length));
  view.dispatch({ selection: range, effects: EditorView.scrollIntoView(range.from, { y: "center" }) });
}
