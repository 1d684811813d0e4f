// What a link selects. The text may have changed since the link was made, so it names characters by id.

import type { Replica } from "../sync/replica";
import { parseSpan, type Range } from "../sync/runs";

/** In the editor's offsets. Undefined if the link names nothing, or that is gone. */
export function linkedRange(query: URLSearchParams, replica: Replica): Range | undefined {
  const [ids, after] = [query.get("ids"), query.get("after")];
  const range = replica.locate((ids ?? after ?? "").split(",").map(parseSpan));
  return range && ids === null ? { from: range.to, to: range.to } : range;
}
