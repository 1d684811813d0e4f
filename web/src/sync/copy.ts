// A text together with the ids of its characters.

import { ChangeSet, Text } from "@codemirror/state";
import type { Watched } from "../peer/types";
import { textOf, toOffset, toPosition } from "./positions";
import { difference, parseSpan, type Range, Runs, type Span, type Splice } from "./runs";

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
    const changes = difference(this.runs.slice(), newer.runs).map((gap) => {
      const { from, to } = newer.offsets(gap.newer);
      return { ...this.offsets(gap.old), insert: newer.text.slice(from, to) };
    });
    return ChangeSet.of(changes, this.text.length);
  }

  offsets({ from, to }: Range): Range {
    return { from: toOffset(this.text, from), to: toOffset(this.text, to) };
  }
}
