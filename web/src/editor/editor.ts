// CodeMirror, bound to a session.

import { historyKeymap, insertNewline, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import {
  type ChangeDesc,
  type ChangeSet,
  Compartment,
  EditorSelection,
  EditorState,
  Transaction,
} from "@codemirror/state";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import type { Range } from "../sync/runs";
import type { Session } from "../sync/session";
import { authorColours, writtenBy } from "./authors";
import { HeldChanges } from "./composition";
import { controlCharacters } from "./control-characters";
import { dragging } from "./dragging";
import { lineEnds } from "./line-ends";
import { addLogEntry } from "./log-entry";
import { markdown } from "./markdown";
import { fromPeer, ownHistory } from "./undo";
import { wholeCharacters } from "./whole-characters";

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
  // While changes are held for a composition, the editor has another text than the replica.
  const isRefused = (changes: ChangeSet): boolean => held.isEmpty && session.refuses(changes);
  const view = new EditorView({
    parent,
    doc: session.replica.shown,
    extensions: [
      ownHistory,
      access.of([]),
      follower.of([]),
      lineEnds,
      controlCharacters,
      wholeCharacters(),
      // Its filter must come first, and they run from the last.
      dragging,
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
      if (transactions.some((it) => isTyping(it) && isRefused(it.changes))) return;
      try {
        view.update(transactions);
        for (const transaction of transactions.filter(isTyping)) session.type(held.carry(transaction));
      } catch (error) {
        // CodeMirror would only log it, and leave the typing on the screen as if it were saved.
        return reportError(error);
      }
      const { empty, from, to, head } = view.state.selection.main;
      if (empty) return;
      // CodeMirror turns a selection inside out if the text around it is replaced.
      const isStale = from > to || transactions.some(restoresAnOldSelection);
      // What cannot be deleted cannot be selected, or all that is typed over it would be refused too.
      if (isStale || isRefused(view.state.changes({ from, to })))
        view.dispatch({ selection: { anchor: head }, annotations: Transaction.addToHistory.of(false) });
    },
  });
  const held = new HeldChanges(view, ({ changes, author }) =>
    view.dispatch(
      { ...fromPeer(changes), selection: behindOwnTyping(view, session, changes) ?? restOfSelection(view, changes) },
      { annotations: writtenBy.of(author) },
    ),
  );
  session.onChanges = (changes, author) => {
    if (!changes.empty) held.receive({ changes, author });
  };
  return view;
}

function isTyping(transaction: Transaction): boolean {
  return transaction.docChanged && !transaction.annotation(Transaction.remote);
}

/** The cursor stays in front of what others insert at it, but not of typing that another tab has saved for this one. */
function behindOwnTyping(view: EditorView, session: Session, changes: ChangeSet): EditorSelection | undefined {
  const { empty, head } = view.state.selection.main;
  let selection: EditorSelection | undefined;
  changes.iterChanges((from, _to, _fromAfter, end, inserted) => {
    if (empty && from === head && session.isTypingThatReturns(inserted.toString()))
      selection = EditorSelection.single(end);
  });
  return selection;
}

/** Left to itself, a selection takes in whatever replaces its text, and the next key would delete all that unseen. */
function restOfSelection(view: EditorView, changes: ChangeSet): EditorSelection | undefined {
  const { empty, from, to, head } = view.state.selection.main;
  if (empty || !changes.touchesRange(from, to)) return undefined;
  const ends: number[] = [];
  changes.iterGaps((before, after, length) => {
    const [start, end] = [Math.max(from, before), Math.min(to, before + length)];
    if (start < end) ends.push(start - before + after, end - before + after);
  });
  if (ends.length === 0) return EditorSelection.single(changes.mapPos(from, -1));
  const [first, last] = [ends[0], ends.at(-1)!];
  return head === to ? EditorSelection.single(first, last) : EditorSelection.single(last, first);
}

/** A selection from the history may have taken in a colleague's text, unless it has only what is being put back. */
function restoresAnOldSelection(transaction: Transaction): boolean {
  if (!["undo", "redo", "select.undo", "select.redo"].some((event) => transaction.isUserEvent(event))) return false;
  const { from, to } = transaction.newSelection.main;
  let isPutBack = false;
  transaction.changes.iterChangedRanges((_from, _to, start, end) => (isPutBack ||= start <= from && to <= end));
  return !isPutBack;
}

export function makeReadOnly(view: EditorView): void {
  view.dispatch({ effects: access.reconfigure(EditorState.readOnly.of(true)) });
}

/** Tells one listener of every change, whoever made it. Returns how to stop. */
export function followChanges(view: EditorView, listener: (changes: ChangeDesc) => void): () => void {
  view.dispatch({ effects: follower.reconfigure(EditorView.updateListener.of(({ changes }) => listener(changes))) });
  return () => view.dispatch({ effects: follower.reconfigure([]) });
}

/** Selects a stretch, and brings it to the middle of the screen. */
export function reveal(view: EditorView, { from, to }: Range): void {
  view.dispatch({
    selection: EditorSelection.range(from, to),
    effects: EditorView.scrollIntoView(from, { y: "center" }),
  });
}
