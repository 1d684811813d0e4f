// Half of an emoji cannot be saved, so the editor shows the U+FFFD that the peer gets for it. Some input methods send
// the halves one after the other. The second then mends the first.

import { type ChangeSpec, EditorState, type Extension } from "@codemirror/state";

const HALF = /\p{Surrogate}/gu;
const REPLACEMENT = "\ufffd";

export function wholeCharacters(): Extension {
  let firstHalf = "";
  return EditorState.transactionFilter.of((transaction) => {
    if (!transaction.docChanged) return transaction;
    const { newDoc } = transaction;
    const awaited = firstHalf;
    firstHalf = "";
    const repairs = new Map<number, ChangeSpec>();
    transaction.changes.iterChangedRanges((_fromBefore, _toBefore, from, to) => {
      // A change can also split a neighbour. To see that it has not takes one more unit.
      const start = Math.max(0, from - 2);
      const text = newDoc.sliceString(start, to + 2);
      for (const { 0: half, index } of text.matchAll(HALF)) {
        const at = start + index;
        if (at < from - 1 || at > to) continue;
        const isSecond = text[index - 1] === REPLACEMENT && at === from && (awaited + half).isWellFormed();
        repairs.set(
          at,
          isSecond ? { from: at - 1, to: at, insert: awaited } : { from: at, to: at + 1, insert: REPLACEMENT },
        );
        if (!isSecond && at === to - 1) firstHalf = half;
      }
    });
    return repairs.size === 0 ? transaction : [transaction, { changes: [...repairs.values()], sequential: true }];
  });
}
