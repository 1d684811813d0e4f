// Undo takes back the user's own edits. The history holds positions and text, so cleanup cannot take away anything
// that it needs. It keeps to the user's characters because every change from the peer is exact, and never a diff.
//
// Deleted text must not come back beside what has replaced it, or "45" and a colleague's "60" would read "4560". And text
// that two people deleted is in both their histories, and must come back only once. `gaps` has what is needed for both.
// Nor may a step type or delete part of a word that a colleague has changed since, which `words` tells, or the rest
// of a sentence that they have `reworded`.

import { history } from "@codemirror/commands";
import {
  type ChangeSet,
  type ChangeSpec,
  MapMode,
  type Text,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { signal } from "@preact/signals";
import { conflictMarks } from "../conflicts/marks";
import type { Range } from "../sync/runs";
import { DEPTH, type Gap, gaps, gapsOf, isFromHistory, partsOf, textsOf, touch } from "./gaps";
import { splitsLineEnd } from "./line-ends";
import { typing, typingMended, unshared } from "./reworded";
import { changedWords, endsAnothersLine, joinsTwoSentences, newSeams, wordsAlteredBy, wordsLeft } from "./words";

export const ownHistory = [history({ minDepth: DEPTH }), conflictMarks, gaps, wordsLeft, typing];

/** The user's last edit was an undo or a redo that has left some text as a colleague had made it. */
export const isUndoOvertaken = signal(false);

export interface Correction {
  /** Follows the history's own transaction, which cannot be changed. */
  mending: Transaction;
  /** The sum of the two, without the text that one deletes and the other types again. */
  changes: ChangeSet;
  isOvertaken: boolean;
}

/** For an undo or a redo that must not do all that the history says. */
export function correctionOf(step: Transaction): Correction | undefined {
  if (!isFromHistory(step)) return undefined;
  const { startState, state } = step;
  const met = gapsOf(step).filter((gap) => gap.isRewritten || gap.byOthers.length > 0);
  const piecesOf = ({ byOthers }: Gap) => textsOf(byOthers, startState.doc);
  const isPutBack = (gap: Gap) => [...piecesOf(gap), piecesOf(gap).join("")].includes(gap.deleted);
  const changed = changedWords(step);
  // Two wordings of a conflict stand side by side as one word, and each author may take their own out of it.
  const hasRival = (gap: Gap) => !!gap.rival && (gap.rival === piecesOf(gap).join("") || isPutBack(gap));
  // A logger's line is no part of a stray key that has wiped the text.
  const endsInLine = (gap: Gap, word: string) =>
    piecesOf(gap)[0]?.includes("\n") && (gap.deleted.includes("\n") || /^\p{L}/u.test(word));
  const parts = partsOf(step.changes).map((part) => {
    const insert = state.sliceDoc(part.after.from, part.after.to);
    const here = met.filter((gap) => touch(gap, part));
    // Lines may stand beside others' lines, as when a logger appends to a text that was deleted by mistake.
    const filled = here.find((gap) => insert && gap.isFilled && ![gap.deleted, ...piecesOf(gap)].join().includes("\n"));
    const isFollowed = filled && /^\s/.test(piecesOf(filled)[0]) && !/^\s/.test(filled.deleted);
    // The history would join it to the end of the words that were written to follow it.
    const ownPlace = filled?.deleted === insert && filled.from < part.from ? filled.from : undefined;
    const place = { from: ownPlace ?? part.from, to: ownPlace ?? part.to };
    const words = wordsAlteredBy({ ...place, insert }, startState.doc).filter(
      (word) => changed.has(word) && (insert || !joinsTwoSentences(word, place, startState.doc)),
    );
    const garbles = [...words, ...newSeams(step, place)].some(
      (word) => !here.some((gap) => hasRival(gap) || endsInLine(gap, word)),
    );
    const taken = insert ? part : unshared(step, part);
    const isOvertaken =
      garbles ||
      (!insert && taken.from === taken.to) ||
      here.some((gap) => gap.isRewritten || hasGainedDigits(gap, startState.doc)) ||
      (!!filled && !isFollowed);
    return { ...part, insert, here, ownPlace, isOvertaken, taken };
  });
  // Moved text that cannot go back must stay where it is.
  const strandsText = parts.some(({ isOvertaken, from, to }) => isOvertaken && from === to);
  const [made, mending]: ChangeSpec[][] = [[], []];
  for (const { from, to, after, insert, here, ownPlace, isOvertaken, taken } of parts) {
    const left = from === to ? endsLeftOf(insert, step, from) : undefined;
    const isBack = (gap: Gap) => gap.deleted.includes(insert) && isPutBack(gap);
    if (isOvertaken || (strandsText && !insert)) {
      mending.push({ ...after, insert: startState.doc.slice(from, to) });
    } else if (insert && here.some(isBack)) {
      made.push({ from, to });
      mending.push(after);
    } else if (left) {
      made.push(left.middle);
      mending.push({ from: step.changes.mapPos(left.from, 1), to: step.changes.mapPos(left.to, -1) });
    } else if (taken.to - taken.from < to - from) {
      const { doc } = startState;
      made.push(taken);
      mending.push({ ...after, insert: doc.slice(from, taken.from).append(doc.slice(taken.to, to)) });
    } else if (ownPlace !== undefined) {
      made.push({ from: ownPlace, insert }, { from, to });
      mending.push({ from: step.changes.mapPos(ownPlace), insert }, after);
    } else if (!insert && endsAnothersLine(step, { from, to })) {
      const end = to - (splitsLineEnd(startState.doc, to - 1) ? 2 : 1);
      made.push({ from, to: end });
      mending.push({ ...after, insert: startState.doc.slice(end, to) });
    } else made.push({ from, to, insert });
  }
  if (mending.length === 0) return undefined;
  const changes = startState.changes(made);
  const [effects, annotations] = [typingMended(step, changes), Transaction.addToHistory.of(false)];
  return {
    mending: state.update({ changes: mending, effects, annotations, filter: false }),
    changes,
    isOvertaken: parts.some(({ isOvertaken, taken, from, to }) => isOvertaken || taken.to - taken.from < to - from),
  };
}

/** If the step that this one takes back has left the ends of `insert` standing `at` this place: where, and how to fill in the rest. */
function endsLeftOf(insert: string, step: Transaction, at: number): (Range & { middle: ChangeSpec }) | undefined {
  const gap = gapsOf(step).find((it) => it.deleted === insert && [it.from, it.to].includes(at));
  if (!gap?.isPartlyKept || gap.from === gap.to || gap.byOthers.length > 0) return undefined;
  const ends = step.startState.sliceDoc(gap.from, gap.to);
  let head = 0;
  while (head < ends.length && ends[head] === insert[head]) head++;
  if (ends.length >= insert.length || !insert.endsWith(ends.slice(head))) return undefined;
  const middle = { from: gap.from + head, insert: insert.slice(head, insert.length - (ends.length - head)) };
  return { from: gap.from, to: gap.to, middle };
}

/**
 * Whether a colleague has made another number of the one that the user typed, as "550" or "55.5" of "55". It holds under a
 * conflict's mark too, where only a whole number that is as long as the deleted one passes for their rival wording.
 */
function hasGainedDigits({ from, to, deleted, byOthers, isFilled }: Gap, doc: Text): boolean {
  if (isFilled || deleted.includes("\n")) return false;
  const isTheirs = (at: number) => byOthers.some((it) => it.from <= at && at < it.to);
  return [...doc.sliceString(from, to).matchAll(/-?\d+([.,]\d+)*/g)].some(({ 0: number, index }) => {
    const theirs = number.replace(/./g, (character, at: number) => (isTheirs(from + index + at) ? character : ""));
    const mayReplace = /^-?\d(.*\d)?$/.test(theirs) && theirs.length >= deleted.length;
    return theirs !== "" && theirs !== number && !mayReplace;
  });
}

/**
 * Two undos of one delete can cross on their way. Then `remote` replaces all that a colleague had typed in a gap with what was
 * deleted there, which now stands twice. Both editors take out the second copy, and so the same characters.
 */
export function crossedDoubles(remote: Transaction): Range[] {
  const { startState, state, changes } = remote;
  if (!remote.annotation(Transaction.remote)) return [];
  const isGone = ({ from, to }: Range) =>
    changes.mapPos(from, 1, MapMode.TrackAfter) === null && changes.mapPos(to, -1, MapMode.TrackBefore) === null;
  return state.field(gaps).flatMap(({ from, to, deleted, byOthers, isUndone }, index) => {
    if (!isUndone) return [];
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
