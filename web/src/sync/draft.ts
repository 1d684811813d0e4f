// A draft is typing that the peer has not saved, in a form that needs no version: each piece names the text around
// it. It is small enough to store at every keystroke, and can be placed in whatever the document has become.

import type { ChangeSet, Text } from "@codemirror/state";
import type { Patch } from "../peer/types";
import { replacements } from "./patches";
import { countCodePoints, splitsPair } from "./positions";

/** How long the peer can be trusted to know an edit's id, with an hour to spare. */
export const ID_MEMORY_MS = 23 * 3600 * 1000;

const CONTEXT = 48;

/** How much of the text before and after a piece must match, from the surest to the least. */
const MATCHES = [
  [CONTEXT, CONTEXT],
  [CONTEXT, 0],
  [0, CONTEXT],
  [12, 12],
  [12, 0],
  [0, 12],
];

export interface Piece {
  offset: number;
  before: string;
  deleted: string;
  inserted: string;
  after: string;
}

export interface DraftEdit {
  id: string;
  pieces: Piece[];
}

export function describe(text: Text, changes: ChangeSet): Piece[] {
  const whole = (offset: number) => (splitsPair(text, offset) ? offset - 1 : offset);
  return replacements(text, changes).map(({ from, to, insert }) => ({
    offset: from,
    before: text.sliceString(whole(Math.max(0, from - CONTEXT)), from),
    deleted: text.sliceString(from, to),
    inserted: insert,
    after: text.sliceString(to, whole(Math.min(text.length, to + CONTEXT))),
  }));
}

/** Patches that put the pieces into `text`. Nothing typed is left out, and only the very text that was deleted goes. */
export function place(text: string, pieces: Piece[]): Patch[] {
  const patches: Patch[] = [];
  for (const piece of pieces.toReversed()) {
    const intact = find(text, piece, piece.deleted);
    const deleted = intact === undefined ? "" : piece.deleted;
    const offset = intact ?? find(text, piece, "") ?? lineEnd(text, piece.offset);
    patches.push([countCodePoints(text.slice(0, offset)), countCodePoints(deleted), piece.inserted]);
    text = text.slice(0, offset) + piece.inserted + text.slice(offset + deleted.length);
  }
  return patches;
}

/** Whether `text` looks as it would if the pieces had been placed. */
export function isAlreadyIn(text: string, [first]: Piece[]): boolean {
  if (!first) return false;
  // Only the first piece's left side is sure to be untouched by the others, and an edit lands whole or not at all.
  const { before, deleted, inserted, after } = first;
  const untouched = before + deleted + after;
  const hasGrownOnlyAtAnEnd = (before + inserted + after).includes(untouched);
  return text.includes(before + inserted) && (hasGrownOnlyAtAnEnd || !text.includes(untouched));
}

/** Where `middle` stands between the piece's surroundings, nearest to where it stood. */
function find(text: string, piece: Piece, middle: string): number | undefined {
  for (const [left, right] of MATCHES) {
    const before = left === 0 ? "" : [...piece.before].slice(-left).join("");
    const needle = before + middle + [...piece.after].slice(0, right).join("");
    if (needle === "") continue;
    const start = piece.offset - before.length;
    const found = [text.lastIndexOf(needle, start), text.indexOf(needle, start)].filter((index) => index >= 0);
    found.sort((a, b) => Math.abs(a - start) - Math.abs(b - start));
    if (found.length > 0) return found[0] + before.length;
  }
  return undefined;
}

function lineEnd(text: string, offset: number): number {
  const end = text.indexOf("\n", offset);
  return end < 0 ? text.length : text[end - 1] === "\r" ? end - 1 : end;
}
