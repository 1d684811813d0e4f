// Typing that waited for its peer may meet words that others have changed meanwhile. The peer cannot tell that from a
// deliberate edit of their text, so it is told how the typist had those words, and shows a conflict.

import type { Passage } from "../peer/types";
import type { Copy } from "./copy";
import { type Hunk, lengthOf } from "./hunks";
import { toPosition, wholeStart } from "./positions";
import { formatSpan, parseSpan } from "./runs";

/** A hunk has at least this much of the text on each side. */
const WORD_LENGTH = 24;

const lastWord = (text: string) => [...text.split(/\s/).at(-1)!].slice(-WORD_LENGTH).join("");
const firstWord = (text: string) => [...text.split(/\s/)[0]].slice(0, WORD_LENGTH).join("");

/** For those of `hunks` that are being placed in `copy`, and whose words are not as their typist saw them. */
export function crossedPassages(copy: Copy, hunks: Hunk[]): Passage[] {
  const { runs, text } = copy;
  const slice = (from: number, to: number) =>
    text.sliceString(wholeStart(text, Math.max(0, from)), wholeStart(text, Math.min(text.length, to)));
  const idAt = (position: number) => runs.slice(position, position + 1).map(formatSpan)[0] ?? null;
  return hunks.flatMap((hunk): Passage | never[] => {
    const targets = hunk.deletes.flatMap((span) => runs.find(span));
    const left = hunk.left ? runs.find(hunk.left)[0]?.to : 0;
    const start = targets[0]?.from ?? left ?? (hunk.right ? runs.find(hunk.right)[0]?.from : runs.length);
    const end = targets.at(-1)?.to ?? start;
    if (addsLines(hunk) || (hunk.text === "" && targets.length === 0) || !(start <= end)) return [];

    const { from, to } = copy.offsets({ from: start, to: end });
    const [head, tail] = [lastWord(slice(from - 2 * WORD_LENGTH, from)), firstWord(slice(to, to + 2 * WORD_LENGTH))];
    const [ownHead, ownTail] = [lastWord(hunk.before), firstWord(hunk.after)];
    const meant = hunk.deletes.reduce((sum, { length }) => sum + length, 0);
    if (head === ownHead && tail === ownTail && lengthOf(targets) === meant && end - start === meant) return [];
    return {
      after: idAt(toPosition(text, from - head.length) - 1),
      before: idAt(toPosition(text, to + tail.length)),
      was: ownHead + hunk.deleted + ownTail,
      text: ownHead + hunk.text + ownTail,
      rival: head + slice(from, to) + tail,
    };
  });
}

/** Adds the `earlier` passages whose ends are still in `copy`. They have the words as their typist first had them. */
export function withEarlier(copy: Copy, passages: Passage[], earlier: Passage[]): Passage[] {
  const isThere = (id?: string | null) => !id || copy.runs.find(parseSpan(id)).length > 0;
  const kept = earlier.filter(({ after, before }) => isThere(after) && isThere(before));
  return [
    ...kept,
    ...passages.filter((it) => !kept.some(({ after, before }) => after === it.after && before === it.before)),
  ];
}

/** Those may stand beside others' lines. */
function addsLines({ deletes, text }: Hunk): boolean {
  return deletes.length === 0 && (/^\r?\n/.test(text) || text.endsWith("\n"));
}
