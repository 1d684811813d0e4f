// A set of reports, small enough to store. Reports do not come in the order of their ids, so it has to be exact.

import type { Report } from "../peer/types";
import { parseSpan, Runs, type Span } from "../sync/runs";

/** A report whose outcome has changed is news again. */
function spanOf({ ids, outcome }: Report): Span {
  const span = parseSpan(ids);
  return { ...span, stream: `${span.stream} ${outcome}` };
}

export class Seen {
  #runs: Runs;

  constructor(readonly ids: Span[]) {
    this.#runs = Runs.of(ids);
  }

  static of(reports: Report[]): Seen {
    const spans = reports.map(spanOf).sort((a, b) => a.stream.localeCompare(b.stream) || a.counter - b.counter);
    return new Seen(Runs.of(spans).slice());
  }

  has(report: Report): boolean {
    return this.#runs.find(spanOf(report)).length > 0;
  }
}
