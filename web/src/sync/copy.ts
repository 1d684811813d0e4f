// A text together with the ids of its characters.

import { ChangeSet, Text } from "@codemirror/state";
import type { Watched } from "../peer/types";
import { textOf, toOffset, toPosition } from "./positions";
import { difference, parseSpan, type Range, Runs, type Span, type Splice } from "./runs";

const MOST_APART = 200;
const LONG_LINE = 50_000;

export class Copy {
  static readonly empty = new Copy(Text.empty, Runs.of([]));

  constructor(
    readonly text: Text,
    readonly runs: Runs,
  ) {}

  static of({ text, runs }: Watched): Copy {
    return new Copy(textOf(text), Runs.of(runs.map(parseSpan)));
  }

  /** The characters that `changes` inserts take the ids of `supply`, from left to right. */
  apply(changes: ChangeSet, supply: Span[]): Copy {
    const [text, ids] = [changes.apply(this.text), Runs.of(supply)];
    const splices: Splice[] = [];
    let taken = 0;
    changes.iterChangedRanges((from, to, fromAfter, toAfter) => {
      const spans = ids.slice(taken, (taken += toPosition(text, toAfter) - toPosition(text, fromAfter)));
      splices.push({ from: toPosition(this.text, from), to: toPosition(this.text, to), spans });
    });
    return new Copy(text, this.runs.apply(splices));
  }

  /** What turns this text into `newer`'s. No character is taken for another, so undo knows whose each one is. */
  changesTo(newer: Copy): ChangeSet {
    const gaps = difference(this.runs.slice(), newer.runs).map((gap) => ({
      old: this.offsets(gap.old),
      newer: newer.offsets(gap.newer),
    }));
    // The editor makes a line anew for each change to it. So the many changes to a very long line are made as one.
    const joined: typeof gaps = [];
    for (const gap of gaps) {
      const last = gaps.length > MOST_APART ? joined.at(-1) : undefined;
      const line = last && this.text.lineAt(last.old.to);
      if (line && line.length > LONG_LINE && gap.old.from <= line.to)
        [last.old.to, last.newer.to] = [gap.old.to, gap.newer.to];
      else joined.push(gap);
    }
    const changes = joined.map(({ old, newer: { from, to } }) => ({ ...old, insert: newer.text.slice(from, to) }));
    return ChangeSet.of(changes, this.text.length);
  }

  offsets({ from, to }: Range): Range {
    return { from: toOffset(this.text, from), to: toOffset(this.text, to) };
  }
}
