import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import { difference, Runs, type Span } from "./runs";

const oneByOne = (spans: Span[]) =>
  spans.flatMap(({ stream, counter, length }) => Array.from({ length }, (_, index) => `${stream}:${counter + index}`));

test("runs agree with a plain list of ids, over many blocks", () => {
  const chance = new Chance(1);
  let [runs, list, counter] = [Runs.of([]), [] as string[], 0];
  const fresh = (length: number) => ({
    stream: chance.pick(["a", "b"]),
    counter: (counter += length) - length,
    length,
  });
  for (let round = 0; round < 400; round++) {
    const starts = Array.from({ length: 1 + chance.below(6) }, () => chance.below(list.length + 1));
    const splices = [...new Set(starts)]
      .sort((a, b) => a - b)
      .map((from, index, all) => ({
        from,
        to: Math.min(from + chance.below(round % 100 === 99 ? 900 : 3), all[index + 1] ?? list.length),
        spans: Array.from({ length: chance.below(5) }, () => fresh(1 + chance.below(3))),
      }));
    const [old, patched] = [runs, list.slice()];
    runs = runs.apply(splices);
    for (const { from, to, spans } of splices.toReversed()) list.splice(from, to - from, ...oneByOne(spans));
    expect(oneByOne(runs.slice()).join()).toBe(list.join());
    for (const { old: gone, newer } of difference(old.slice(), runs).reverse()) {
      expect(list.slice(newer.from, newer.to).filter((id) => patched.includes(id))).toEqual([]);
      patched.splice(gone.from, gone.to - gone.from, ...list.slice(newer.from, newer.to));
    }
    expect(patched.join()).toBe(list.join());
  }
  expect(runs.slice().length).toBeGreaterThan(512);
});
