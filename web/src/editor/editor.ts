// CodeMirror, bound to a session.

import { historyKeymap, insertNewline, simplifySelection, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import {
  type ChangeDesc,
  type ChangeSet,
  Compartment,
  EditorSelection,
  EditorState,
  type SelectionRange,
  Transaction,
} from "@codemirror/state";
import { EditorView, keymap, placeholder, ViewPlugin } from "@codemirror/view";
import { conflictMarks } from "../conflicts/marks";
import { settlementHistory } from "../conflicts/undoing";
import { attaching } from "../files/attaching";
import { composeAll } from "../sync/patches";
import type { Session } from "../sync/session";
import { authorColours, writtenBy } from "./authors";
import { colleaguesCarets } from "./carets";
import { HeldChanges } from "./composition";
import { controlCharacters } from "./control-characters";
import { dragging } from "./dragging";
import { lineDirection } from "./line-direction";
import { lineEnds } from "./line-ends";
import { addLogEntry, logEntries } from "./log-entry";
import { markdown } from "./markdown";
import { pasting } from "./paste";
import { pointing } from "./pointing";
import { isRestoredBy, restOf, severalSelections } from "./selections";
import { correctionOf, crossedDoubles, fromPeer, isUndoOvertaken, ownHistory, putsBack } from "./undo";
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

const mendCrossedUndos = EditorView.updateListener.of(({ view, state, transactions }) => {
  const changes = transactions.length === 1 ? crossedDoubles(transactions[0]) : [];
  if (changes.length === 0 || state.readOnly) return;
  // The session is still taking in the colleague's change.
  queueMicrotask(
    () => view.state.doc === state.doc && view.dispatch({ changes, annotations: Transaction.addToHistory.of(false) }),
  );
});

export function createEditor(parent: HTMLElement, session: Session, me: string): EditorView {
  const newEntry = (view: EditorView) => (addLogEntry(view, me), true);
  // While changes are held for a composition, the editor has another text than the replica.
  const isRefused = (changes: ChangeSet): boolean => held.isEmpty && session.refuses(changes);
  const view = new EditorView({
    parent,
    doc: session.replica.shown,
    extensions: [
      ownHistory,
      mendCrossedUndos,
      ViewPlugin.define(() => ({ destroy: () => (isUndoOvertaken.value = false) })),
      access.of([]),
      follower.of([]),
      pasting,
      lineEnds,
      lineDirection,
      attaching(() => session.name.peek()),
      controlCharacters,
      wholeCharacters(),
      logEntries(me, () => session.isGuarded.peek()),
      // Its filter must come first, and they run from the last.
      dragging,
      pointing,
      severalSelections,
      markdown,
      authorColours,
      colleaguesCarets,
      conflictMarks,
      settlementHistory,
      search({ top: true }),
      placeholder("Start writing. Markdown works here."),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": session.name.peek(), tabindex: "0" }),
      EditorState.phrases.of(FIND_LABELS),
      keymap.of([
        { key: "Mod-Enter", run: newEntry },
        { key: "Enter", run: insertNewline, shift: insertNewline },
        ...standardKeymap,
        ...historyKeymap,
        ...searchKeymap,
        { key: "Escape", run: simplifySelection },
      ]),
    ],
    dispatchTransactions(transactions) {
      if (transactions.some((it) => isTyping(it) && isRefused(it.changes))) return;
      const correction = transactions.length === 1 ? correctionOf(transactions[0]) : undefined;
      const all = correction ? [...transactions, correction.mending] : transactions;
      try {
        view.update(all);
        const typed = transactions.filter(isTyping).map((it) => held.carry(it, correction?.changes));
        if (typed.length > 0) isUndoOvertaken.value = correction?.isOvertaken ?? false;
        if (typed.length > 0) session.type(composeAll(typed), all.some(putsBack));
      } catch (error) {
        // CodeMirror would only log it, and leave the typing on the screen as if it were saved.
        return reportError(error);
      }
      const { ranges, main } = view.state.selection;
      // CodeMirror turns a selection inside out if the text around it is replaced.
      const isStale = (range: SelectionRange) => range.from > range.to || all.some((it) => isRestoredBy(it, range));
      // What cannot be deleted cannot be selected, or all that is typed over it would be refused too.
      const isLocked = ({ from, to }: SelectionRange) => isRefused(view.state.changes({ from, to }));
      if (ranges.some((range) => !range.empty && (isStale(range) || isLocked(range))))
        view.dispatch({ selection: { anchor: main.head }, annotations: Transaction.addToHistory.of(false) });
    },
  });
  const held = new HeldChanges(view, ({ changes, author }) =>
    view.dispatch(
      {
        ...fromPeer(changes),
        selection: behindOwnTyping(view, session, changes) ?? restOf(view.state.selection, changes),
      },
      { annotations: writtenBy.of(author) },
    ),
  );
  session.cursor = () => view.state.selection.main.head;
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
  changes.iterChanges((from, _to, start, _end, inserted) => {
    // It comes back in front of any keys that were typed meanwhile, and is then awaited no longer.
    const isAtTheCursor = empty && from === head;
    const end = session.endOfReturningTyping(inserted.toString(), !isAtTheCursor);
    if (isAtTheCursor && end !== undefined) selection = EditorSelection.single(start + end);
  });
  return selection;
}

export function setReadOnly(view: EditorView, isOn: boolean): void {
  view.dispatch({ effects: access.reconfigure(EditorState.readOnly.of(isOn)) });
}

/** Tells one listener of every change, whoever made it. Returns how to stop. */
export function followChanges(view: EditorView, listener: (changes: ChangeDesc) => void): () => void {
  view.dispatch({ effects: follower.reconfigure(EditorView.updateListener.of(({ changes }) => listener(changes))) });
  return () => view.dispatch({ effects: follower.reconfigure([]) });
}

/** The offset of the line at the top of the screen. */
export function topOffset(view: EditorView): number {
  return view.lineBlockAtHeight(view.scrollDOM.getBoundingClientRect().top + 1 - view.documentTop).from;
}

export function scrollToTop(view: EditorView, offset: number): void {
  view.dispatch({ effects: EditorView.scrollIntoView(offset, { y: "start", yMargin: offset === 0 ? 100 : 0 }) });
}
