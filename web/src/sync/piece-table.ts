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

/** Every method takes one pass over the row, however many places a change has. */
export class PieceTable {
  private row?: Piece[];
  /** What `between` has worked out since the last change. */
  private readonly known = new Map<number, ChangeSet>();

  constructor(sent: ChangeSet, unsent = ChangeSet.empty(sent.newLength)) {
    this.known.set(SAVED | SENT, sent).set(SENT | SHOWN, unsent);
  }

  type(changes: ChangeSet): void {
    this.pieces = written(this.pieces, changes, SHOWN, SHOWN);
  }

  /** Takes in a change to the peer's text, and returns what it does to the editor's. */
  receive(changes: ChangeSet): ChangeSet {
    const arrivals = new Map<Piece, Text>();
    const departures = new Set<Piece>();
    const cursor = new Cursor(this.pieces, SAVED);
    changes.iterChanges((from, to, _fromAfter, _toAfter, text) => {
      cursor.moveTo(from);
      // At the same place, own typing goes first: it stays with the character before it.
      while (cursor.ahead.at(-1)?.text) cursor.behind.push(cursor.ahead.pop()!);
      const arrival = { length: text.length, layers: 0 };
      cursor.behind.push(arrival);
      arrivals.set(arrival, text);
      cursor.moveTo(to, (piece) => departures.add(piece));
    });
    this.pieces = cursor.row();

    const effects: ChangeSpec[] = [];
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
    if (!this.known.has(earlier | later)) this.known.set(earlier | later, this.compare(earlier, later));
    return this.known.get(earlier | later)!;
  }

  private compare(earlier: number, later: number): ChangeSet {
    const changes: ChangeSpec[] = [];
    let from = 0;
    for (const { length, layers, text } of this.pieces) {
      if (layers & earlier && !(layers & later)) changes.push({ from, to: from + length });
      if (layers & later && !(layers & earlier)) changes.push({ from, insert: text });
      if (layers & earlier) from += length;
    }
    return ChangeSet.of(changes, from);
  }

  /** Made only when needed. While a large edit goes out in batches and nothing else happens, it never is. */
  private get pieces(): Piece[] {
    if (this.row) return this.row;
    const [sent, unsent] = [this.between(SAVED, SENT), this.between(SENT, SHOWN)];
    const withSent = written([{ length: sent.length, layers: ALL }], sent, SENT, SENT | SHOWN);
    return (this.row = written(withSent, unsent, SHOWN, SHOWN));
  }

  private set pieces(row: Piece[]) {
    this.row = row;
    this.known.clear();
  }
}

/** `changes` refer to the layer `base`, and take effect in `layers`. */
function written(row: Piece[], changes: ChangeSet, base: number, layers: number): Piece[] {
  const cursor = new Cursor(row, base);
  changes.iterChanges((from, to, _fromAfter, _toAfter, text) => {
    cursor.moveTo(from);
    const before = cursor.behind.at(-1);
    // Joined, so that an hour's typing while the peer is down is still one piece.
    if (before?.text && before.layers === layers) before.length = (before.text = before.text.append(text)).length;
    else if (text.length > 0) cursor.behind.push({ length: text.length, layers, text });
    cursor.moveTo(to, (piece) => (piece.layers &= ~layers));
  });
  return cursor.row().filter(({ text, layers }) => !text || layers !== 0);
}

/** A place in the row, which only moves to the right. Its offsets are those of one layer, as it was at the start. */
class Cursor {
  readonly behind: Piece[] = [];
  /** The nearest is last. */
  readonly ahead: Piece[];
  private offset = 0;

  constructor(
    row: Piece[],
    private readonly layer: number,
  ) {
    this.ahead = row.toReversed();
  }

  /** Goes no further than it must, and splits a piece if need be. `visit` gets the pieces of the layer that it passes. */
  moveTo(offset: number, visit?: (piece: Piece) => void): void {
    while (this.offset < offset) {
      const [piece, length] = [this.ahead.pop()!, offset - this.offset];
      this.behind.push(piece);
      if (!(piece.layers & this.layer)) continue;
      if (piece.length > length) {
        this.ahead.push({ ...piece, length: piece.length - length, text: piece.text?.slice(length) });
        Object.assign(piece, { length, text: piece.text?.slice(0, length) });
      }
      this.offset += piece.length;
      visit?.(piece);
    }
  }

  row(): Piece[] {
    return this.behind.concat(this.ahead.toReversed());
  }
}
