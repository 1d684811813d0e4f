import { ChangeSet, type ChangeSpec } from "@codemirror/state";
import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import { applyPatches } from "../../tests/support/patching";
import type { Patch } from "../peer/types";
import { composeAll, fromPatches, inWholeCharacters, toPatches } from "./patches";
import { textOf, toOffset, toPosition } from "./positions";

test("offsets and positions agree with counting by hand, all through a deep tree", () => {
  const string = new Chance(1).awkwardText(20_000);
  const text = textOf(string);
  let offset = 0;
  for (const [position, character] of [...string, ""].entries()) {
    expect([toOffset(text, position), toPosition(text, offset)]).toEqual([offset, position]);
    offset += character.length;
  }
  expect(toOffset(text, 1e9)).toBe(text.length);
});

test("patches mean the same after a trip through the editor's changes", () => {
  for (let seed = 0; seed < 300; seed++) {
    const chance = new Chance(seed);
    const before = chance.awkwardText(chance.below(300));
    let after = before;
    const patches = Array.from({ length: chance.below(6) }, (): Patch => {
      const length = [...after].length;
      const position = chance.below(length + 1);
      const patch: Patch = [position, chance.below(Math.min(9, length - position + 1)), chance.awkwardText(seed % 4)];
      after = applyPatches(after, [patch]);
      return patch;
    });
    const text = textOf(before);
    const changes = composeAll(fromPatches(text, patches));
    expect(changes.apply(text).toString(), `seed ${seed}`).toBe(after);
    expect(applyPatches(before, toPatches(text, changes)), `seed ${seed}`).toBe(after);
  }
});

test("a change to half of an emoji is sent as the whole character", () => {
  const text = textOf("a🐧b");
  const sent = (change: ChangeSpec) => toPatches(text, inWholeCharacters(text, ChangeSet.of(change, 4))).flat();
  expect(sent({ from: 2, to: 3, insert: "🐳"[1] })).toEqual([1, 1, "", 1, 0, "🐳"]);
  expect(sent({ from: 0, insert: "🐳"[0] })).toEqual([0, 0, "\ufffd"]);
});
