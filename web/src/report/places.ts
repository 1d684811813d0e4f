// A report's positions are those of the moment when it was asked for. The text moves on, so the page goes by ids.

import { openSocket, Problem } from "../peer/api";
import type { LiveMessage, Report } from "../peer/types";
import { docLink } from "../route";
import { Copy } from "../sync/copy";
import { formatSpan, parseSpan } from "../sync/runs";
import { end, type Passage, start, type Stretch } from "./passages";

/** Of a passage that was written in many pieces, a link names this many at each end. */
const LINKED_SPANS = 10;

export function readCopy(doc: string): Promise<Copy> {
  const socket = openSocket();
  return new Promise<Copy>((resolve, reject) => {
    socket.onopen = () => socket.send(JSON.stringify({ type: "watch", doc, open: false, runs: true }));
    socket.onmessage = ({ data }) => {
      const message: LiveMessage = JSON.parse(data);
      if (message.type === "text") resolve(Copy.of(message));
      if (message.type === "error") reject(new Problem(message.code, message.detail));
    };
    socket.onclose = reject;
  }).finally(() => socket.close());
}

/** The report with its positions in `copy`. */
export function placedIn({ runs }: Copy, report: Report): Report {
  if (report.outcome === "refused") return report;
  const stretches = runs.find(parseSpan(report.ids)).map(({ from, to }): Stretch => [from, to]);
  const atStart = report.position === 0 ? 0 : null;
  const position = report.after === null ? atStart : (runs.find(parseSpan(report.after))[0]?.to ?? null);
  return { ...report, stretches: stretches.sort(([a], [b]) => a - b), position };
}

export function linkTo(doc: string, { runs }: Copy, passage: Passage): string {
  const [from, to] = [start(passage), end(passage)];
  const spans = (from < to ? runs.slice(from, to) : runs.slice(from - 1, from)).map(formatSpan);
  spans.splice(LINKED_SPANS, spans.length - 2 * LINKED_SPANS);
  return `${docLink(doc)}&${from < to ? "ids" : "after"}=${spans.join()}`;
}
