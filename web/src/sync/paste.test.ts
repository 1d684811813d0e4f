import { ChangeSet, Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { narrowed } from "./paste";

function paste(old: string, insert: string) {
  const text = Text.of(old.split("\n"));
  const changes = narrowed(text, ChangeSet.of({ from: 0, to: old.length, insert }, old.length, "\n"));
  expect(changes.apply(text).toString()).toBe(insert);
  const parts: string[][] = [];
  changes.iterChanges((from, to, _from, _to, inserted) => parts.push([old.slice(from, to), inserted.toString()]));
  return parts;
}

test("only whole words that differ are replaced", () => {
  expect(paste("Go\nSet 700 rpm\nEnd\n", "Go\nSet 750 rpm\nEnd\n")).toEqual([["700", "750"]]);
  expect(paste("🐧 1 b c 2", "🐧 33 b c 4").flat()).toEqual(["1", "33", "2", "4"]);
  expect(paste("the same", "the same")).toEqual([]);
});

test("another text keeps no space or word that it shares by chance", () => {
  const texts = ["Shut the red valve\n\nNow\n", "Wipe the floor dry\n\nSoon\n"] as const;
  expect(paste(...texts)).toEqual([texts]);
});

test("any paste gives its text, in whole characters and line ends", () => {
  let state = 1;
  const draw = (count: number) => (state = (state * 48271) % 2147483647) % count;
  const prose = () => Array.from({ length: draw(40) }, () => ["a", "🐧", "🐦", " ", "\r\n", "\n"][draw(6)]).join("");
  for (let round = 0; round < 3000; round++) {
    expect(
      paste(prose(), prose())
        .flat()
        .filter((it) => !it.isWellFormed() || it.endsWith("\r")),
    ).toEqual([]);
  }
});
