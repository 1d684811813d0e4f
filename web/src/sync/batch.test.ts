import { ChangeSet, type ChangeSpec } from "@codemirror/state";
import { expect, test } from "vitest";
import { splitOffBatch } from "./batch";
import { insertedBy, toPatches } from "./patches";
import { textOf } from "./positions";

const everyComma = Array.from({ length: 12_000 }, (_, index) => ({
  from: 2 * index + 1,
  to: 2 * index + 2,
  insert: ";",
}));

test.each<[string, string, ChangeSpec]>([
  ["a replacement of every comma", "1,".repeat(12_000), everyComma],
  [
    "a paste of emoji over others",
    `a${"🐳".repeat(500_000)}`,
    { from: 0, to: 1e6 + 1, insert: `b${"🐧".repeat(500_000)}` },
  ],
])("%s goes as several edits that the peer takes", (_what, before, spec) => {
  let [text, changes, edits] = [textOf(before), ChangeSet.of(spec, before.length), 0];
  const wanted = changes.apply(text);
  for (; !changes.empty; edits++) {
    const [batch, rest] = splitOffBatch(text, changes);
    const patches = toPatches(text, batch);
    expect(patches.length).toBeLessThanOrEqual(10_000);
    [text, changes] = [batch.apply(text), rest];
    expect([insertedBy(patches).isWellFormed(), text.toString().isWellFormed()]).toEqual([true, true]);
  }
  expect([text.eq(wanted), edits > 2]).toEqual([true, true]);
});
