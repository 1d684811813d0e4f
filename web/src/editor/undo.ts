// Undo takes back the user's own edits. The history holds positions and text, so cleanup cannot take away anything
// that it needs. It keeps to the user's characters because every change from the peer is exact, and never a diff.
//
// Text that two people deleted is in both their histories, and must come back only once. So the editor notes what
// others write where its user has deleted, and puts nothing back there once they have.

import { history } from "@codemirror/commands";
import { type ChangeSet, MapMode, StateField, Transaction, type TransactionSpec } from "@codemirror/state";
import type { Range } from "../sync/runs";

const DEPTH = 1000;

/** Where the user has deleted text. It takes in whatever anyone types there. */
interface Gap extends Range {
  deleted: string;
  byOthers: Range[];
}

interface Part extends Range {
  after: Range;
}

function partsOf(changes: ChangeSet): Part[] {
  const parts: Part[] = [];
  changes.iterChangedRanges((from, to, start, end) => parts.push({ from, to, after: { from: start, to: end } }));
  return parts;
}

const touch = (a: Range, b: Range) => a.from <= b.to && b.from <= a.to;

const gaps = StateField.define<Gap[]>({
  create: () => [],
  update(old, transaction) {
    if (!transaction.docChanged) return old;
    const { changes } = transaction;
    const [parts, isRemote] = [partsOf(changes), transaction.annotation(Transaction.remote)];
    const all = isRemote || transaction.isUserEvent("undo") ? old : withDeleted(old, parts, transaction);
    const kept = ({ from, to }: Range) => ({ from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) });
    return all.map((gap) => {
      const arrived = isRemote ? parts.filter((part) => touch(part, gap)).map(({ after }) => after) : [];
      const byOthers = [...gap.byOthers.map(kept), ...arrived].filter(({ from, to }) => from < to);
      const [from, to] = [changes.mapPos(gap.from, -1), changes.mapPos(gap.to, 1)];
      // Putting the text back takes no more changes than it has characters.
      return { from, to, deleted: gap.deleted, byOthers: byOthers.slice(-gap.deleted.length) };
    });
  },
});

/** Backspace after Backspace makes one gap. */
function withDeleted(old: Gap[], parts: Part[], { startState: { doc } }: Transaction): Gap[] {
  const all = [...old];
  for (const part of parts.filter(({ from, to }) => from < to).slice(-DEPTH)) {
    const index = all.findLastIndex((gap) => touch(gap, part) && gap.from === gap.to);
    const { from: middle, deleted } = index < 0 ? { from: part.to, deleted: "" } : all.splice(index, 1)[0];
    const text = doc.sliceString(part.from, middle) + deleted + doc.sliceString(middle, part.to);
    all.push({ from: part.from, to: part.to, deleted: text, byOthers: [] });
  }
  return all.slice(-DEPTH);
}

export const ownHistory = [history({ minDepth: DEPTH }), gaps];

/** If `undo` has put back text that a colleague had put back already: what takes the second copy out again. */
export function withoutDoubles(undo: Transaction): Transaction | undefined {
  if (!undo.isUserEvent("undo")) return undefined;
  const { state } = undo;
  const textOf = ({ from, to }: Range) => state.sliceDoc(from, to);
  const filled = state.field(gaps).filter(({ byOthers, deleted }) => {
    const pieces = byOthers.toSorted((a, b) => a.from - b.from).map(textOf);
    return pieces.includes(deleted) || pieces.join("") === deleted;
  });
  const isDouble = (put: Range) =>
    put.from < put.to && filled.some((gap) => touch(gap, put) && gap.deleted.includes(textOf(put)));
  const changes = partsOf(undo.changes).flatMap(({ after }) => (isDouble(after) ? [after] : []));
  if (changes.length === 0) return undefined;
  return state.update({ changes, annotations: Transaction.addToHistory.of(false), filter: false });
}

/**
 * Two such undos can cross on their way. Then `remote` replaces all that a colleague had typed in a gap with what was
 * deleted there, which now stands twice. Both editors take out the second copy, and so the same characters.
 */
export function crossedDoubles(remote: Transaction): Range[] {
  const { startState, state, changes } = remote;
  if (!remote.annotation(Transaction.remote)) return [];
  const isGone = ({ from, to }: Range) =>
    changes.mapPos(from, 1, MapMode.TrackAfter) === null && changes.mapPos(to, -1, MapMode.TrackBefore) === null;
  return state.field(gaps).flatMap(({ from, to, deleted, byOthers }, index) => {
    // One letter beside its twin is more likely a mended typo.
    if (deleted.length < 2 || to - from !== 2 * deleted.length || byOthers.length !== 1) return [];
    const typedOver = startState.field(gaps)[index].byOthers;
    const isUndo =
      typedOver.length > 0 && typedOver.every(isGone) && state.sliceDoc(byOthers[0].from, byOthers[0].to) === deleted;
    return isUndo && state.sliceDoc(from, to) === deleted + deleted ? [{ from: from + deleted.length, to }] : [];
  });
}

/** The peer is told, so that an undo that crosses this one is a conflict wherever `crossedDoubles` cannot mend it. */
export function putsBack(transaction: Transaction): boolean {
  return transaction.isUserEvent("undo") && partsOf(transaction.changes).some(({ after }) => after.from < after.to);
}

export function fromPeer(changes: ChangeSet): TransactionSpec {
  return { changes, annotations: [Transaction.remote.of(true), Transaction.addToHistory.of(false)], filter: false };
}
