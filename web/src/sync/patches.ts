// Translates between the peer's patches and the editor's change sets.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";
import type { Patch } from "../peer/types";
import { splitsPair, toOffset, toPosition, wholeStart } from "./positions";

/** The same changes in whole characters: half of an emoji has no id, and cannot be sent. */
export function inWholeCharacters(text: Text, changes: ChangeSet): ChangeSet {
  const specs: ChangeSpec[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
    const [start, end] = [wholeStart(text, from), splitsPair(text, to) ? to + 1 : to];
    const insert = text.sliceString(start, from) + inserted.toString() + text.sliceString(to, end);
    specs.push({ from: start, to: end, insert: insert.toWellFormed() });
  });
  return ChangeSet.of(specs, text.length, "\n");
}

/** What `typed` does after `steps`, which its typist has not seen. Each step is changed to follow it. */
export function carryOver(typed: ChangeSet, steps: { changes: ChangeSet }[]): ChangeSet {
  for (const step of steps) [typed, step.changes] = [typed.map(step.changes, true), step.changes.map(typed)];
  return typed;
}

/** All the deletes, and then the inserts from left to right. So the last ids of the edit are those of its text. */
export function toPatches(text: Text, changes: ChangeSet): Patch[] {
  const after = changes.apply(text);
  const [deletes, inserts]: Patch[][] = [[], []];
  changes.iterChanges((from, to, fromAfter, _toAfter, inserted) => {
    if (from < to) deletes.push([toPosition(text, from), toPosition(text, to) - toPosition(text, from), ""]);
    if (inserted.length > 0) inserts.push([toPosition(after, fromAfter), 0, inserted.toString()]);
  });
  return deletes.reverse().concat(inserts);
}

export function insertedBy(patches: Patch[]): string {
  return patches.map(([, , inserted]) => inserted).join("");
}

/** One step for each patch. */
export function fromPatches(text: Text, patches: Patch[]): ChangeSet[] {
  const steps = patches.map(([position, deleted, insert]) => {
    const [from, to] = [toOffset(text, position), toOffset(text, position + deleted)];
    const step = ChangeSet.of({ from, to, insert }, text.length, "\n");
    text = step.apply(text);
    return step;
  });
  return steps.length > 0 ? steps : [ChangeSet.empty(text.length)];
}

/** By halves, since a catch-up can bring thousands of steps and composing them in a row is quadratic. */
export function composeAll(steps: ChangeSet[]): ChangeSet {
  if (steps.length === 1) return steps[0];
  const half = steps.length >> 1;
  return composeAll(steps.slice(0, half)).compose(composeAll(steps.slice(half)));
}
