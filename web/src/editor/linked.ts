// What a link selects. The text may have changed since the link was made, so a position alone would select other text.

import { toOffset } from "../sync/positions";
import type { Replica } from "../sync/replica";
import { parseSpan, type Range } from "../sync/runs";

/** In the editor's offsets. Undefined if the link names nothing, or that is gone. */
export function linkedRange(query: URLSearchParams, replica: Replica): Range | undefined {
  const [ids, after, at] = ["ids", "after", "at"].map((name) => query.get(name));
  if (at !== null)
    return nearest(replica.shown.toString(), query.get("text") ?? "", toOffset(replica.shown, positionIn(at)));
  const range = replica.locate((ids ?? after ?? "").split(",").map(parseSpan));
  return range && ids === null ? { from: range.to, to: range.to } : range;
}

const positionIn = (text: string) => Math.max(0, Math.floor(Number(text)) || 0);

function nearest(text: string, wanted: string, offset: number): Range | undefined {
  const starts = [text.indexOf(wanted, offset), text.lastIndexOf(wanted, offset)].filter((start) => start >= 0);
  const [from] = starts.sort((a, b) => Math.abs(a - offset) - Math.abs(b - offset));
  return from === undefined ? undefined : { from, to: from + wanted.length };
}
