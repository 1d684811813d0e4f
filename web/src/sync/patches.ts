// Translates between the peer's patches and the editor's change sets.

import { diff } from "@codemirror/merge";
import { ChangeSet, type Text } from "@codemirror/state";
import type { Patch } from "../peer/types";
import { splitsPair, textOf, toOffset, toPosition } from "./positions";

interface Replacement {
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

/** One step for each patch. `refine` keeps what a patch replaces with the same, as catching up may do at length. */
export function fromPatches(text: Text, patches: Patch[], refine = false): ChangeSet[] {
  const steps = patches.map(([position, deleted, inserted]) => {
    const [from, to] = [toOffset(text, position), toOffset(text, position + deleted)];
    const changes = refine ? compare(text.sliceString(from, to), inserted, from) : { from, to, insert: inserted };
    const step = ChangeSet.of(changes, text.length, "\n");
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

/** Small changes that turn one text into another, so that the cursor, undo and unsent typing keep their places. */
export function difference(before: Text, after: Text): ChangeSet {
  return ChangeSet.of(before.eq(after) ? [] : compare(before.toString(), after.toString(), 0), before.length, "\n");
}

/** The diff counts UTF-16 units, and goes astray among emoji. So it is shown one stand-in unit for each character. */
function compare(before: string, after: string, start: number): Replacement[] {
  const standIns = new Map<string, string>();
  const disguise = (text: string) =>
    text.replace(/[^\0-\x7f]/gu, (character) => {
      if (!standIns.has(character)) standIns.set(character, String.fromCharCode(0x80 + standIns.size));
      return standIns.get(character)!;
    });
  const changes = diff(disguise(before), disguise(after), { timeout: 500 });
  if (0x80 + standIns.size > 0xd800) return [{ from: start, to: start + before.length, insert: after }];
  const [a, b] = [textOf(before), textOf(after)];
  return changes.map(({ fromA, toA, fromB, toB }) => ({
    from: start + toOffset(a, fromA),
    to: start + toOffset(a, toA),
    insert: after.slice(toOffset(b, fromB), toOffset(b, toB)),
  }));
}
