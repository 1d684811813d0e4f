// What becomes of each place where the user has deleted text. Each step of the undo history names its gaps, so that undo
// can see what others have done there since.

import { invertedEffects } from "@codemirror/commands";
import { type ChangeDesc, StateEffect, StateField, type Text, Transaction } from "@codemirror/state";
import { conflictMarks } from "../conflicts/marks";
import type { Range } from "../sync/runs";

export const DEPTH = 1000;
export const WORD_LENGTH = 40;

/** It takes in whatever anyone types there. */
export interface Gap extends Range {
  deleted: string;
  byOthers: Range[];
  /** The user's edits that made it, or typed the first word in it. */
  edits: symbol[];
  /** `byOthers` came while the user had nothing there, and so stands in the place of the deleted text. */
  isFilled: boolean;
  /** Others have changed what the user typed there or the word that the text was in, or deleted its line or sentence. */
  isRewritten: boolean;
  /** The user's last change to it was an undo. */
  isUndone: boolean;
  /** It was made by an undo or a redo that has not done all that the history says. */
  isPartlyKept: boolean;
  /** What `byOthers` last read under a conflict's mark: their own replacement of the same text, made unseen. */
  rival?: string;
  /** The user made it under a mark, which is therefore about something else. */
  wasMarked: boolean;
}

export interface Part extends Range {
  after: Range;
}

export function partsOf(changes: ChangeDesc): Part[] {
  const parts: Part[] = [];
  changes.iterChangedRanges((from, to, start, end) => parts.push({ from, to, after: { from: start, to: end } }));
  return parts;
}

export const touch = (a: Range, b: Range) => a.from <= b.to && b.from <= a.to;

export const isFromHistory = (transaction: Transaction) =>
  transaction.isUserEvent("undo") || transaction.isUserEvent("redo");

export const isStep = (transaction: Transaction) => transaction.annotation(Transaction.addToHistory) !== false;

export const textsOf = (ranges: Range[], doc: Text): string[] =>
  ranges.toSorted((a, b) => a.from - b.from).map(({ from, to }) => doc.sliceString(from, to));

const names = new WeakMap<Transaction, symbol>();

function nameOf(transaction: Transaction): symbol {
  if (!names.has(transaction)) names.set(transaction, Symbol());
  return names.get(transaction)!;
}

export const gaps = StateField.define<Gap[]>({
  create: () => [],
  update(old, transaction) {
    const marks = transaction.state.field(conflictMarks);
    if (!transaction.docChanged && marks === transaction.startState.field(conflictMarks)) return old;
    const { changes, newDoc } = transaction;
    const [parts, isRemote] = [partsOf(changes), transaction.annotation(Transaction.remote)];
    const isOwn = isStep(transaction);
    const kept = ({ from, to }: Range) => ({ from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) });
    return (isOwn ? withDeleted(old, parts, transaction) : old).map((gap) => {
      const arrived = isRemote ? parts.filter((part) => touch(part, gap)).map(({ after }) => after) : [];
      const byOthers = [...gap.byOthers.map(kept), ...arrived].filter(({ from, to }) => from < to);
      const [from, to] = [changes.mapPos(gap.from, -1), changes.mapPos(gap.to, 1)];
      const hasGrown = isOwn && !gap.isRewritten && to - from > gap.to - gap.from;
      const typesWord = hasGrown && to - from <= WORD_LENGTH && !/\s/.test(newDoc.sliceString(from, to));
      // An undo that was left out is in the history all the same, and its redo must be left out too.
      const putsItBack = (part: Part) =>
        touch(part, gap) && newDoc.sliceString(part.after.from, part.after.to) === gap.deleted;
      // So must the earlier steps at that place, though a conflict is marked there meanwhile.
      const keepsOwnText = (part: Part) => touch(part, gap) && part.after.from < part.after.to && byOthers.length > 0;
      const isCancelled = !isOwn && !isRemote && parts.some((part) => putsItBack(part) || keepsOwnText(part));
      const mark = gap.wasMarked ? undefined : marks.find((mark) => touch(mark, { from, to }));
      const theirs = mark && textsOf(byOthers, newDoc).join("");
      const isDisputed =
        mark && (gap.rival !== undefined || (theirs && showsApart(mark.wordings, theirs, { from, to }, newDoc)));
      return {
        from,
        to,
        wasMarked: gap.wasMarked,
        deleted: gap.deleted,
        // Putting the text back takes no more changes than it has characters.
        byOthers: byOthers.slice(-Math.max(WORD_LENGTH, gap.deleted.length)),
        edits: typesWord ? [...gap.edits, nameOf(transaction)] : gap.edits,
        isUndone: isOwn && changes.touchesRange(gap.from, gap.to) ? transaction.isUserEvent("undo") : gap.isUndone,
        // Their undo takes their wording out before it puts the old text back, and the mark may go in between.
        rival: (isDisputed && theirs) || gap.rival,
        isPartlyKept: gap.isPartlyKept || (!isOwn && !isRemote && parts.some((part) => touch(part, gap))),
        isFilled: byOthers.length > 0 && (gap.isFilled || gap.from === gap.to),
        isRewritten:
          gap.isRewritten || isCancelled || (!!isRemote && parts.some((part) => rewrites(part, gap, transaction))),
      };
    });
  },
  provide: (field) =>
    invertedEffects.of((transaction) => {
      const name = nameOf(transaction);
      return transaction.state.field(field).some(({ edits }) => edits.at(-1) === name) ? [takesBack.of(name)] : [];
    }),
});

/** Whether `theirs` was typed unseen: one of a conflict's `wordings` has it alone in the `gap`, and none beside the user's part. */
function showsApart(wordings: string[], theirs: string, { from, to }: Range, doc: Text): boolean {
  const both = doc.sliceString(from, to);
  const spaced = (text: string) => ` ${text} `.replace(/\s+/g, " ");
  const [before, after] = [doc.sliceString(Math.max(0, from - 1), from) || " ", doc.sliceString(to, to + 1) || " "];
  const alone = (before + theirs + after).replace(/\s+/g, " ");
  return (
    theirs === both || (wordings.some((it) => spaced(it).includes(alone)) && !wordings.some((it) => it.includes(both)))
  );
}

const takesBack = StateEffect.define<symbol>();

/** Those of the edits that an undo or a redo takes back, as they were before it. */
export function gapsOf({ effects, startState }: Transaction): Gap[] {
  const edits = new Set(effects.flatMap((effect) => (effect.is(takesBack) ? [effect.value] : [])));
  return startState.field(gaps).filter((gap) => gap.edits.some((edit) => edits.has(edit)));
}

function rewrites(part: Part, gap: Gap, { startState: { doc }, newDoc }: Transaction): boolean {
  if (part.to < gap.from - WORD_LENGTH || part.from > gap.to + WORD_LENGTH) return false;
  if (takesSentence(part, gap, doc)) return true;
  const head = /^\s/.test(gap.deleted) ? "" : doc.sliceString(Math.max(0, gap.from - WORD_LENGTH), gap.from);
  const tail = /\s/.test(gap.deleted.at(-1)!) ? "" : doc.sliceString(gap.to, gap.to + WORD_LENGTH);
  const word = { from: gap.from - head.split(/\s/).at(-1)!.length, to: gap.to + tail.split(/\s/)[0].length };
  if (part.from === part.to) {
    const typed = newDoc.sliceString(part.after.from, part.after.to);
    if (typed.includes("\n") || gap.deleted.includes("\n")) return false;
    const isInWord = (at: number) =>
      word.from <= at &&
      at < word.to &&
      /\S/.test(doc.sliceString(at, at + 1)) &&
      !gap.byOthers.some(({ from, to }) => from <= at && at < to);
    // At either end of the gap it may be their own replacement of the same text, made unseen, which undo must get past.
    const joinsANumber = (at: number) => {
      const own = doc.sliceString(at, at + 1);
      return isInWord(at) && /^-?\d*[.,]?\d+$/.test(at < part.from ? own + typed : typed + own);
    };
    const sides = [part.from - 1, part.from];
    return !gap.isFilled && (sides.every(isInWord) || (!touch(part, gap) && sides.some(joinsANumber)));
  }
  // Words have no place to go back to once the rest of their line has gone.
  const line = { from: doc.lineAt(gap.from).from, to: doc.lineAt(gap.to).to };
  if (!gap.deleted.includes("\n") && part.from <= line.from && line.to <= part.to) Object.assign(word, line);
  // The first deleted character of it that is not one of theirs. Their ranges can overlap.
  let first = Math.max(word.from, part.from);
  for (const { from, to } of gap.byOthers.toSorted((a, b) => a.from - b.from))
    if (from <= first) first = Math.max(first, to);
  return first < Math.min(word.to, part.to);
}

const SENTENCE_END = /[.!?](?=\s|$)|[。！？\n]/;
const ENDS_A_SENTENCE = /(^|[.!?。！？\n])[^\S\n]*$/;
const BEGINS_A_LINE = /^[^\S\n]*(\n|$)/;

/** Whether `part` deletes all the rest of the sentence or line that the deleted text belongs to. The gap then lies in another. */
function takesSentence(part: Part, { from, to, deleted }: Gap, doc: Text): boolean {
  if (part.from > from || part.to < to) return false;
  const [before, after] = [doc.sliceString(part.from, from), doc.sliceString(to, part.to)];
  const [heads, tails] = [before.split(SENTENCE_END), after.split(SENTENCE_END, 2)];
  if (heads.length === 1 && tails.length === 1) return false;
  const [hasHead, hasTail] = [heads.at(-1)!.trim() !== "", tails[0].trim() !== ""];
  const standsAlone =
    (!hasHead && ENDS_A_SENTENCE.test(deleted.slice(-WORD_LENGTH))) ||
    (!hasTail && BEGINS_A_LINE.test(deleted)) ||
    (!hasHead && !hasTail && deleted.includes("\n"));
  return (
    !standsAlone &&
    (heads.length > 1 || ENDS_A_SENTENCE.test(doc.sliceString(Math.max(0, part.from - WORD_LENGTH), part.from))) &&
    (tails.length > 1 || BEGINS_A_LINE.test(doc.sliceString(part.to, part.to + WORD_LENGTH)))
  );
}

/** Backspace after Backspace makes one gap. */
function withDeleted(old: Gap[], parts: Part[], transaction: Transaction): Gap[] {
  const [all, { doc }] = [[...old], transaction.startState];
  for (const part of parts.filter(({ from, to }) => from < to).slice(-DEPTH)) {
    const index = isFromHistory(transaction)
      ? -1
      : all.findLastIndex((gap) => touch(gap, part) && gap.from === gap.to && !gap.isRewritten);
    const joined = index < 0 ? { from: part.to, deleted: "", edits: [] } : all.splice(index, 1)[0];
    const deleted = doc.sliceString(part.from, joined.from) + joined.deleted + doc.sliceString(joined.from, part.to);
    const edits = [...joined.edits, nameOf(transaction)];
    all.push({
      from: part.from,
      to: part.to,
      deleted,
      byOthers: [],
      edits,
      isFilled: false,
      isRewritten: false,
      isUndone: false,
      isPartlyKept: false,
      wasMarked:
        !isFromHistory(transaction) && transaction.startState.field(conflictMarks).some((it) => touch(it, part)),
    });
  }
  return all.slice(-DEPTH);
}
