// The peer reports on every keystroke. People think in passages, so neighbouring edits are told as one.

import { count } from "../format";
import type { Report } from "../peer/types";
import { countCodePoints } from "../sync/positions";
import { parseSpan } from "../sync/runs";

/** Edits this close together read as one passage. */
const NEAR = 60;

export type Stretch = [from: number, to: number];

/** Edits that are in the document. */
export interface Passage {
  edits: number;
  /** The text that they inserted, in order. A deletion is an empty stretch. */
  stretches: Stretch[];
  /** The peer may yet correct what it says of some of them. */
  isProvisional: boolean;
}

/** Edits that are not. */
export interface Refused {
  ids: string;
  author?: string;
  edits: number;
  text: string;
  /** A peer has made those edits again. */
  isBack?: boolean;
}

export interface Summary {
  /** Its identity. */
  doc: string;
  kept: Passage[];
  moved: Passage[];
  /** Edits that the fleet took, where nothing is left to say whether they kept their place. */
  unchecked: Passage[];
  /** How many of those have no text to show. */
  placelessUnchecked: number;
  refused: Refused[];
  /** Edits that went in, and that a write-off has taken out again. */
  absent: Refused[];
  /** Edits that the fleet took, but that have no place to show: their text has since been deleted. */
  placeless: number;
  alreadyGone: number;
}

export const start = (passage: Passage) => passage.stretches[0][0];
export const end = (passage: Passage) => passage.stretches.at(-1)![1];

export const sizeOf = ({ edits }: { edits: number }) => (edits > 0 ? count(edits, "edit") : "Part of a larger edit");

/** One for each document, those that need a look first, and then the latest. */
export function summarise(reports: Report[]): Summary[] {
  const summaries = [...groupByDoc(reports)].reverse().map(([doc, reports]): Summary => {
    const taken = reports.filter(({ outcome }) => outcome === "exact" || outcome === "moved");
    const placed = taken.filter((report) => stretchesOf(report).length > 0);
    const { kept, moved } = runs(placed);
    const unchecked = reports.filter(({ outcome }) => outcome === "unchecked");
    return {
      doc,
      kept: join(kept),
      moved: join(moved),
      unchecked: join(runs(unchecked).kept),
      placelessUnchecked: unchecked.filter((report) => stretchesOf(report).length === 0).length,
      refused: backOrNot(
        refusals,
        reports.filter(({ outcome }) => outcome === "refused"),
      ),
      absent: backOrNot(
        absences,
        reports.filter(({ outcome }) => outcome === "absent"),
      ),
      placeless: taken.length - placed.length,
      alreadyGone: reports.filter(({ outcome }) => outcome === "already-gone").length,
    };
  });
  const missing = ({ refused, absent }: Summary) => refused.length + absent.length;
  return summaries.sort((a, b) => missing(b) - missing(a) || b.moved.length - a.moved.length);
}

function groupByDoc(reports: Report[]): Map<string, Report[]> {
  const groups = new Map(reports.map(({ identity }) => [identity, [] as Report[]]));
  for (const report of reports) groups.get(report.identity)!.push(report);
  return groups;
}

/** Text that moved and was then deleted keeps a place too: what was written after it has moved with it. */
function stretchesOf({ stretches, position, outcome, text }: Report): Stretch[] {
  if (stretches.length > 0) return stretches;
  return position !== null && (text === "" || outcome === "moved") ? [[position, position]] : [];
}

/** When the first letter of a sentence moves, the rest follow it "exactly". To its writer, all of it moved. */
function runs(placed: Report[]): { kept: Passage[]; moved: Passage[] } {
  const kept: Passage[] = [];
  const moved: Passage[] = [];
  let movedUntil = -1;
  const parts = placed.flatMap((report) => stretchesOf(report).map((stretch, index) => ({ report, stretch, index })));
  for (const { report, stretch, index } of parts.sort((a, b) => a.stretch[0] - b.stretch[0])) {
    const hasMoved = report.outcome === "moved" || stretch[0] <= movedUntil;
    if (hasMoved) movedUntil = Math.max(movedUntil, stretch[1]);
    (hasMoved ? moved : kept).push({
      edits: index === 0 ? 1 : 0,
      stretches: [stretch],
      isProvisional: report.provisional,
    });
  }
  return { kept, moved };
}

function join(passages: Passage[]): Passage[] {
  const joined: Passage[] = [];
  for (const { edits, stretches, isProvisional } of passages) {
    if (joined.length === 0 || stretches[0][0] - end(joined.at(-1)!) > NEAR) {
      joined.push({ edits: 0, stretches: [], isProvisional: false });
    }
    const passage = joined.at(-1)!;
    passage.edits += edits;
    passage.isProvisional ||= isProvisional;
    for (const [from, to] of stretches) {
      const last = passage.stretches.at(-1);
      if (last && from <= last[1]) last[1] = Math.max(last[1], to);
      else passage.stretches.push([from, to]);
    }
  }
  return joined;
}

/** What is still missing, and then what has been brought back. */
function backOrNot(passagesOf: (reports: Report[]) => Refused[], all: Report[]): Refused[] {
  const back = passagesOf(all.filter((it) => it.brought_back)).map((it) => ({ ...it, isBack: true }));
  return [...passagesOf(all.filter((it) => !it.brought_back)), ...back];
}

/** Each author's text as it last stood, without what had been deleted of it. Other text in between ends a passage. */
function refusals(all: Report[]): Refused[] {
  return [...new Set(all.map(({ author }) => author ?? undefined))].flatMap((author) => {
    const reports = all.filter((report) => (report.author ?? undefined) === author);
    const parts = reports.flatMap(({ ids, remains }) =>
      remains.map(([position, text], index) => ({ ids: `${ids}@${position}`, position, text, edits: index ? 0 : 1 })),
    );
    const passages: Refused[] = [];
    let expected = -1;
    for (const { ids, position, text, edits } of parts.sort((a, b) => a.position - b.position)) {
      if (position !== expected) passages.push({ ids, author, edits: 0, text: "" });
      passages.at(-1)!.edits += edits;
      passages.at(-1)!.text += text;
      expected = position + countCodePoints(text);
    }
    if (passages.length === 0) passages.push({ ids: reports[0].ids, author, edits: 0, text: "" });
    passages[0].edits += reports.filter(({ remains }) => remains.length === 0).length;
    return passages;
  });
}

/** Nothing says where these stood, so edits that were made in a row are given in the order of their typing. */
function absences(reports: Report[]): Refused[] {
  const passages: Refused[] = [];
  let expected = "";
  for (const { ids, text } of reports) {
    const { stream, counter, length } = parseSpan(ids);
    if (expected !== `${stream} ${counter} ${text === ""}`) passages.push({ ids, edits: 0, text: "" });
    passages.at(-1)!.edits++;
    passages.at(-1)!.text += text;
    expected = `${stream} ${counter + length} ${text === ""}`;
  }
  return passages;
}
