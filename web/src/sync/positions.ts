// The editor counts UTF-16 units (offsets), and the peer counts code points (positions). They differ by the surrogate
// pairs that come before, which are counted once for each node of the editor's immutable tree.

import { Text } from "@codemirror/state";
import { countWhile } from "./runs";

const PAIR = /[\ud800-\udbff][\udc00-\udfff]/g;
const pairsByNode = new WeakMap<Text, number>();
const pairsByLeaf = new WeakMap<Text, number[]>();

/** Only "\n" ends a line, so that "\r" is a character like any other, as it is for the peer. */
export function textOf(string: string): Text {
  return Text.of(string.split("\n"));
}

export function countCodePoints(string: string): number {
  return string.length - (string.match(PAIR)?.length ?? 0);
}

/** The offset of each pair in a node that has no children. One line can be megabytes, so it is read only once. */
function pairsOfLeaf(leaf: Text): number[] {
  let offsets = pairsByLeaf.get(leaf);
  if (offsets === undefined) {
    const string = leaf.toString();
    offsets = [];
    const first = string.search(PAIR);
    for (let offset = first < 0 ? string.length : first; offset < string.length; offset++) {
      if (string.codePointAt(offset)! > 0xffff) offsets.push(offset++);
    }
    pairsByLeaf.set(leaf, offsets);
  }
  return offsets;
}

function pairsIn(node: Text): number {
  let pairs = pairsByNode.get(node);
  if (pairs === undefined) {
    pairs = node.children ? node.children.reduce((sum, child) => sum + pairsIn(child), 0) : pairsOfLeaf(node).length;
    pairsByNode.set(node, pairs);
  }
  return pairs;
}

export function toPosition(text: Text, offset: number): number {
  if (pairsIn(text) === 0) return offset;
  let position = 0;
  for (const child of text.children ?? []) {
    if (offset <= child.length) return position + toPosition(child, offset);
    offset -= child.length + 1;
    position += child.length + 1 - pairsIn(child);
  }
  return offset - countWhile(pairsOfLeaf(text), (pair) => pair + 1 < offset);
}

/** A position past the end gives the end. */
export function toOffset(text: Text, position: number): number {
  if (position >= text.length - pairsIn(text)) return text.length;
  if (pairsIn(text) === 0) return position;
  let offset = 0;
  for (const child of text.children ?? []) {
    const codePoints = child.length - pairsIn(child);
    if (position <= codePoints) return offset + toOffset(child, position);
    position -= codePoints + 1;
    offset += child.length + 1;
  }
  return position + countWhile(pairsOfLeaf(text), (pair, index) => pair - index < position);
}

export function splitsPair(text: Text, offset: number): boolean {
  return offset > 0 && offset < text.length && countCodePoints(text.sliceString(offset - 1, offset + 1)) === 1;
}

/** The offset, or the one before it if it is in the middle of a character. */
export function wholeStart(text: Text, offset: number): number {
  return splitsPair(text, offset) ? offset - 1 : offset;
}
