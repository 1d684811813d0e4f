// List items that begin with "[ ]" or "[x]".

import type { ChangeSpec, Text } from "@codemirror/state";

/** Two people who tick one box while they are apart leave "[xx]". That is still a box, and the next click mends it. */
export const BOX = /^\[([ xX]+)\](?=\s|$)/;

/** The edit that ticks or clears the box at `offset`. Undefined if it is so already, or there is no box. */
export function boxEdit(doc: Text, offset: number, isTicked: boolean): ChangeSpec | undefined {
  const inside = BOX.exec(doc.sliceString(offset, doc.lineAt(offset).to))?.[1];
  if (inside === undefined || /x/i.test(inside) === isTicked) return undefined;
  return { from: offset + 1, to: offset + 1 + inside.length, insert: isTicked ? "x" : " " };
}
