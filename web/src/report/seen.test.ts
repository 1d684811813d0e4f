import { expect, test } from "vitest";
import type { Report } from "../peer/types";
import { Seen } from "./seen";

const report = (doc: string, ids: string, outcome: Report["outcome"] = "exact") => ({ doc, ids, outcome }) as Report;

test("a report that comes later is unread, though an edit typed after it has been read about", () => {
  const read = [report("log", "a:5:2"), report("log", "a:7:1"), report("log", "a:20:1")];
  const { ids } = JSON.parse(JSON.stringify(Seen.of(read)));
  const seen = new Seen(ids);
  expect([ids.length, ...read.map((each) => seen.has(each))]).toEqual([2, true, true, true]);
  const later = [report("plan", "a:0:5"), report("plan", "a:8:12"), report("log", "a:5:2", "moved")];
  expect(later.filter((each) => seen.has(each))).toEqual([]);
});
