import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import type { Report } from "../peer/types";
import { end, start, summarise } from "./passages";

/** One report for each keystroke. */
function typed(position: number, text: string, first: Report["outcome"], rest = first): Report[] {
  return [...text].map((text, index) => ({
    ids: `0:${position + index}:1`,
    id: `${index}`,
    author: null,
    brought_back: false,
    doc: "log",
    identity: "log",
    outcome: index === 0 ? first : rest,
    cause: "removal",
    moved: null,
    text,
    position: position + index,
    after: null,
    provisional: false,
    remains: [[position + index, text]],
    stretches: [[position + index, position + index + 1]],
  }));
}

test("a sentence whose first letter moved has moved as a whole", () => {
  const [{ kept, moved }] = summarise([...typed(500, "calm 🐧", "exact"), ...typed(10, "gale", "moved", "exact")]);
  expect(moved).toEqual([{ edits: 4, stretches: [[10, 14]], isProvisional: false }]);
  expect(kept).toEqual([{ edits: 6, stretches: [[500, 506]], isProvisional: false }]);
});

test("ten thousand scattered edits are joined only where they are close, and each is counted once", () => {
  const chance = new Chance(7);
  const reports = Array.from({ length: 10_000 }, () => typed(chance.below(1_000_000), "x", "exact")).flat();
  const [{ kept }] = summarise(reports);
  expect(kept.filter((passage) => end(passage) - start(passage) > 61 * passage.edits)).toEqual([]);
  expect(kept.reduce((sum, { edits }) => sum + edits, 0)).toBe(10_000);
});

test("refused text is given back whole, and its document comes first", () => {
  const elsewhere = typed(0, "fine", "exact").map((report) => ({ ...report, doc: "other" }));
  const [first] = summarise([...elsewhere, ...typed(900, "seal", "refused"), ...typed(5, "krill", "refused")]);
  expect(first.refused.map(({ text }) => text)).toEqual(["krill", "seal"]);
});

test("edits with no place to show are still counted", () => {
  const [report] = typed(0, "x", "exact");
  const [summary] = summarise([
    { ...report, stretches: [] },
    { ...report, outcome: "already-gone" },
  ]);
  expect(summary).toMatchObject({ kept: [], placeless: 1, alreadyGone: 1 });
});

test("only the text that is still there is marked, wherever its parts are", () => {
  const [report] = typed(0, "x", "exact");
  const [{ kept }] = summarise([
    {
      ...report,
      text: "north south",
      stretches: [
        [900, 905],
        [3, 6],
      ],
    },
  ]);
  expect(kept.map(({ stretches }) => stretches)).toEqual([[[3, 6]], [[900, 905]]]);
});

test("edits whose place could not be checked are not among those that kept it", () => {
  const [deleted] = typed(0, "x", "unchecked");
  const [summary] = summarise([...typed(10, "gale", "unchecked"), { ...deleted, stretches: [] }]);
  expect(summary).toMatchObject({ kept: [], placeless: 0, placelessUnchecked: 1 });
  expect(summary.unchecked).toMatchObject([{ edits: 4, stretches: [[10, 14]] }]);
});

test("refused text is given back as its author last saw it", () => {
  const [five] = typed(6, "5", "refused");
  const corrected = [{ ...five, remains: [] }, { ...five, text: "", remains: [] }, ...typed(11, "6 t", "refused")];
  const [{ refused }] = summarise([...typed(0, "Fuel", "refused"), ...corrected, ...typed(4, " left: ", "refused")]);
  expect(refused).toMatchObject([{ text: "Fuel left: 6 t", edits: 16 }]);
});

test("text that a write-off has taken is given back as it was typed, and a delete in between ends a passage", () => {
  const [backspace] = typed(6, "x", "absent").map((report) => ({ ...report, text: "" }));
  const [{ absent, kept }] = summarise([...typed(0, "Fuel 5", "absent"), backspace, ...typed(7, "6 t", "absent")]);
  expect([absent.map(({ text }) => text), kept]).toEqual([["Fuel 5", "", "6 t"], []]);
});
