// A document as a row of pieces, each of which knows the layers that it is in: the peer's text, that with the sent
// edit, and what the editor shows. Pieces that others delete stay in the row, so pending typing keeps its exact place
// among them. The peer carries an edit over later changes by the same rule, and so puts it in the same place.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";

export const SAVED = 1;
export const SENT = 2;
export const SHOWN = 4;
const ALL = SAVED | SENT | SHOWN;

interface Piece {
  length: number;
  layers: number;
  /** Only for pending typing. */
  text?: Text;
}

export class Weave {
  private readonly pieces: Piece[];

  constructor(sent: ChangeSet, unsent = ChangeSet.empty(sent.newLength)) {
    this.pieces = [{ length: sent.length, layers: ALL }];
    this.write(sent, SENT, SENT | SHOWN);
    this.type(unsent);
  }

  type(changes: ChangeSet): void {
    this.write(changes, SHOWN, SHOWN);
  }

  /** Takes in a change to the peer's text, and returns what it does to the editor's. */
  receive(changes: ChangeSet): ChangeSet {
    const effects: ChangeSpec[] = [];
    const arrivals = new Map<Piece, Text>();
    const departures = new Set<Piece>();
    for (const { from, to, text } of lastToFirst(changes)) {
      let start = this.boundary(SAVED, from);
      for (const piece of this.pieces.slice(start, this.boundary(SAVED, to))) {
        if (piece.layers & SAVED) departures.add(piece);
      }
      // At the same place, own typing goes first: it stays with the character before it.
      while (this.pieces[start]?.text) start++;
      const arrival = { length: text.length, layers: 0 };
      this.pieces.splice(start, 0, arrival);
      arrivals.set(arrival, text);
    }
    let offset = 0;
    for (const piece of this.pieces) {
      const end = offset + (piece.layers & SHOWN ? piece.length : 0);
      if (departures.has(piece) || arrivals.has(piece)) {
        effects.push({ from: offset, to: end, insert: arrivals.get(piece) });
        piece.layers = arrivals.has(piece) ? ALL : 0;
      }
      offset = end;
    }
    return ChangeSet.of(effects, offset);
  }

  /** The changes that lead from one layer to a later one. */
  between(earlier: number, later: number): ChangeSet {
    const changes: ChangeSpec[] = [];
    let from = 0;
    for (const { length, layers, text } of this.pieces) {
      if (layers & earlier && !(layers & later)) changes.push({ from, to: from + length });
      if (layers & later && !(layers & earlier)) changes.push({ from, insert: text });
      if (layers & earlier) from += length;
    }
    return ChangeSet.of(changes, from);
  }

  private write(changes: ChangeSet, base: number, layers: number): void {
    for (const { from, to, text } of lastToFirst(changes)) {
      const start = this.boundary(base, from);
      const covered = this.pieces.slice(start, this.boundary(base, to));
      for (const piece of covered) piece.layers &= ~layers;
      const before = this.pieces[start - 1];
      // Joined, so that an hour's typing while the peer is down is still one piece.
      if (before?.text && before.layers === layers) before.length = (before.text = before.text.append(text)).length;
      else if (text.length > 0) this.pieces.splice(start, 0, { length: text.length, layers, text });
    }
  }

  /** The index at which `offset` begins in a layer, as far left as can be. It splits a piece if it must. */
  private boundary(layer: number, offset: number): number {
    let index = 0;
    for (; offset > 0; index++) {
      const piece = this.pieces[index];
      if (!(piece.layers & layer)) continue;
      if (piece.length > offset) {
        this.pieces.splice(index + 1, 0, { ...piece, length: piece.length - offset, text: piece.text?.slice(offset) });
        Object.assign(piece, { length: offset, text: piece.text?.slice(0, offset) });
      }
      offset -= piece.length;
    }
    return index;
  }
}

function lastToFirst(changes: ChangeSet): { from: number; to: number; text: Text }[] {
  const list: { from: number; to: number; text: Text }[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, text) => list.push({ from, to, text }));
  return list.reverse();
}
