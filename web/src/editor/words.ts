// Each step of the undo history remembers the words that it left in the text. Steps are undone last first, so any other
// word that an undo or a redo meets there is a colleague's doing, such as "5500" where the user left "55".
// A very long word, or a script without spaces, has no such ends. There it is the letters next to the step that must be the same.

import { invertedEffects } from "@codemirror/commands";
import { StateEffect, type Text, type Transaction } from "@codemirror/state";
import type { Range } from "../sync/runs";
import { isStep, partsOf, WORD_LENGTH } from "./gaps";

/** Scripts without spaces are left out, or a whole sentence would be one word. */
const LETTER = String.raw`(?:(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}])[\p{L}\p{M}\p{N}_])`;
/** Such as "can't", "-5.5", ".5" or "12:30". */
const WORD = new RegExp(String.raw`(?:[-+−]?\.?(?=\d))?${LETTER}+(?:(?:[.,:/](?=\d)|['’-])${LETTER}+)*`, "gu");
const ANY_LETTER = /[\p{L}\p{M}\p{N}_]/u;
/** How far from a change a word can end and still be changed by it, as "5" is by a digit behind "5.". */
const REACH = 3;
const CONTEXT = WORD_LENGTH + 4 * REACH;

interface Word extends Range {
  text: string;
}

export interface Replacement extends Range {
  insert: string;
}

const overlap = (a: Range, b: Range) => a.from < b.to && b.from < a.to;

/** `text` begins at `start`. */
function wordsOf(text: string, start: number): Word[] {
  return [...text.matchAll(WORD)]
    .map(({ 0: text, index }) => ({ text, from: start + index, to: start + index + text.length }))
    .filter(({ text }) => text.length <= WORD_LENGTH);
}

function wordsNear(doc: Text, { from, to }: Range): Word[] {
  const start = Math.max(0, from - CONTEXT);
  const near = { from: from - REACH, to: to + REACH };
  return wordsOf(doc.sliceString(start, to + CONTEXT), start).filter((word) => overlap(word, near));
}

type Counts = Map<string, number>;

function countNear(doc: Text, ranges: Range[]): Counts {
  const words = new Map(ranges.flatMap((range) => wordsNear(doc, range)).map(({ from, text }) => [from, text]));
  const counts: Counts = new Map();
  for (const text of words.values()) counts.set(text, (counts.get(text) ?? 0) + 1);
  return counts;
}

const characterBefore = (doc: Text, at: number) => [...doc.sliceString(Math.max(0, at - 2), at)].at(-1) ?? "";
const characterAfter = (doc: Text, at: number) => [...doc.sliceString(at, at + 2)].at(0) ?? "";

/** `before` and `after` have the character on that side of each place. */
const reworded = StateEffect.define<{ found: Counts; left: Counts; before: Set<string>; after: Set<string> }>();

const recordsOf = ({ effects }: Transaction) => effects.flatMap((it) => (it.is(reworded) ? [it.value] : []));

export const wordsLeft = invertedEffects.of((transaction) => {
  if (!transaction.docChanged || !isStep(transaction)) return [];
  const parts = partsOf(transaction.changes);
  const typed = parts.map(({ after }) => after);
  const [found, left] = [countNear(transaction.startState.doc, parts), countNear(transaction.newDoc, typed)];
  const before = new Set(typed.map(({ from }) => characterBefore(transaction.newDoc, from)));
  const after = new Set(typed.map(({ to }) => characterAfter(transaction.newDoc, to)));
  return [reworded.of({ found, left, before, after })];
});

/** The words around an undo or a redo that are not as the user had left them. */
export function changedWords(step: Transaction): Set<string> {
  const { startState, changes } = step;
  const own: Counts = new Map();
  // The history joins quick keys into one step, and lists the last one first.
  for (const { found, left } of recordsOf(step).reverse()) {
    for (const [text, count] of found) own.set(text, Math.max(0, (own.get(text) ?? 0) - count));
    for (const [text, count] of left) own.set(text, (own.get(text) ?? 0) + count);
  }
  const met = [...countNear(startState.doc, partsOf(changes))];
  return new Set(met.filter(([text, count]) => count > (own.get(text) ?? 0)).map(([text]) => text));
}

/** The words of `doc` that would lose some of their characters, or gain some. */
export function wordsAlteredBy({ from, to, insert }: Replacement, doc: Text): string[] {
  const start = Math.max(0, from - CONTEXT);
  const [head, tail] = [doc.sliceString(start, from), doc.sliceString(to, to + CONTEXT)];
  const typed = { from, to: from + insert.length };
  const joins = insert !== "" || /^\d\d$/.test(head.slice(-1) + tail.slice(0, 1));
  const made = joins ? wordsOf(head + insert + tail, start).filter((word) => overlap(word, typed)) : [];
  const reached = {
    from: Math.min(from, made[0]?.from ?? from),
    to: to + Math.max(0, (made.at(-1)?.to ?? 0) - typed.to),
  };
  return wordsNear(doc, { from, to })
    .filter((word) => overlap(word, reached) && (word.from < from || to < word.to))
    .map(({ text }) => text);
}

/** Where no word tells: the pairs of letters at the ends of a `place` of an undo or a redo, of which one is new there. */
export function newSeams(step: Transaction, place: Range): string[] {
  const { doc } = step.startState;
  const words = wordsNear(doc, place);
  const seamAt = (at: number, side: "before" | "after") => {
    const pair = { before: characterBefore(doc, at), after: characterAfter(doc, at) };
    const isSeam = ANY_LETTER.test(pair.before) && ANY_LETTER.test(pair.after);
    const isKnown =
      words.some(({ from, to }) => from < at && at < to) || recordsOf(step).some((it) => it[side].has(pair[side]));
    return isSeam && !isKnown ? [pair.before + pair.after] : [];
  };
  return [...seamAt(place.from, "before"), ...seamAt(place.to, "after")];
}

/**
 * Whether `word` is just the end of one sentence and the start of another, as "noonBoat" is, and the user's is in this `place`.
 * That comes of two people who begin at one place.
 */
export function joinsTwoSentences(word: string, place: Range, doc: Text): boolean {
  const seams = [place.from, place.to].map((at) => doc.sliceString(Math.max(0, at - 2), at + 2));
  const isSentence = /^\p{Lu}.*\s/su.test(doc.sliceString(place.from, place.to));
  return isSentence && seams.some((seam) => /^\p{Ll}{2}\p{Lu}[\p{Ll}\s]$/u.test(seam) && word.includes(seam.trimEnd()));
}

/** Whether the user had whole lines in a `place` of an undo or a redo, whose last break now ends a colleague's words too. */
export function endsAnothersLine(step: Transaction, { from, to }: Range): boolean {
  const { doc } = step.startState;
  const isLineStart = (before: string) => before === "" || before === "\n";
  const firstKey = recordsOf(step).at(-1);
  const beganALine = !!firstKey && [...firstKey.before].every(isLineStart);
  return beganALine && from < to && characterBefore(doc, to) === "\n" && !isLineStart(characterBefore(doc, from));
}
