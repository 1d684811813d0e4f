// Translates between the peer's patches and the editor's change sets.

import { diff } from "@codemirror/merge";
import { ChangeSet, type Text } from "@codemirror/state";
import type { Patch } from "../peer/types";
import { splitsPair, textOf, toOffset, toPosition } from "./positions";

export interface Replacement {
  from: number;
  to: number;
  insert: string;
}

/** What `changes` does to `text`, first to last, in whole characters: half of an emoji cannot be sent. */
export function replacements(text: Text, changes: ChangeSet): Replacement[] {
  const list: Replacement[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
    const start = splitsPair(text, from) ? from - 1 : from;
    const end = splitsPair(text, to) ? to + 1 : to;
    const insert = text.sliceString(start, from) + inserted.toString() + text.sliceString(to, end);
    list.push({ from: start, to: end, insert: insert.toWellFormed() });
  });
  return list;
}

/** Last to first, so that no patch moves the ones after it. */
export function toPatches(text: Text, changes: ChangeSet): Patch[] {
  return replacements(text, changes)
    .reverse()
    .map(({ from, to, insert }) => [toPosition(text, from), toPosition(text, to) - toPosition(text, from), insert]);
}

export function fromPatches(text: Text, patches: Patch[]): ChangeSet {
  const steps = patches.map(([position, deleted, inserted]) => {
    const range = { from: toOffset(text, position), to: toOffset(text, position + deleted) };
    const step = ChangeSet.of({ ...range, insert: textOf(inserted) }, text.length);
    text = step.apply(text);
    return step;
  });
  return steps.length === 0 ? ChangeSet.empty(text.length) : composeAll(steps);
}

/** By halves, since a catch-up can bring thousands of steps and composing them in a row is quadratic. */
export function composeAll(steps: ChangeSet[]): ChangeSet {
  if (steps.length === 1) return steps[0];
  const half = steps.length >> 1;
  return composeAll(steps.slice(0, half)).compose(composeAll(steps.slice(half)));
}

/** Small changes that turn one text into another, so that the cursor, undo and unsent typing keep their places. */
export function difference(before: Text, after: Text): ChangeSet {
  if (before.eq(after)) return ChangeSet.empty(before.length);
  const changes = diff(before.toString(), after.toString(), { timeout: 500 });
  return ChangeSet.of(
    changes.map(({ fromA, toA, fromB, toB }) => ({ from: fromA, to: toA, insert: after.slice(fromB, toB) })),
    before.length,
  );
}
