// Typing in a form that needs no version: each hunk names the ids of its neighbours, and of what it deletes. It is
// small enough to store at every keystroke, and can be placed in whatever the document has become.

import { ChangeSet } from "@codemirror/state";
import type { Copy } from "./copy";
import { countCodePoints, toPosition, wholeStart } from "./positions";
import type { Range, Span } from "./runs";

/** How much of the text around a hunk, and of what it deletes, is kept to show to its user. */
const EXCERPT_LENGTH = 60;

/** What a person needs to know of one piece of typing. */
export interface Typing {
  text: string;
  /** Excerpts. Of these, only the line ends next to the typing have any part in placing it. */
  before: string;
  deleted: string;
  after: string;
}

export interface Hunk extends Typing {
  /** Absent at the start and at the end of the document. */
  left?: Span;
  right?: Span;
  deletes: Span[];
}

/** Stand-in ids for characters that the peer has not named, counted from the left. */
export function standIns(stream: "sent" | "typed"): Span[] {
  return [{ stream, counter: 0, length: Number.MAX_SAFE_INTEGER }];
}

export function describe(copy: Copy, changes: ChangeSet): Hunk[] {
  const { text, runs } = copy;
  const excerpt = (from: number, to: number) => text.sliceString(wholeStart(text, from), wholeStart(text, to));
  const hunks: Hunk[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
    const [start, end] = [toPosition(text, from), toPosition(text, to)];
    hunks.push({
      text: inserted.toString(),
      before: excerpt(Math.max(0, from - EXCERPT_LENGTH), from),
      deleted: to - from > EXCERPT_LENGTH ? `${excerpt(from, from + EXCERPT_LENGTH)}…` : excerpt(from, to),
      after: excerpt(to, Math.min(text.length, to + EXCERPT_LENGTH)),
      left: runs.slice(start - 1, start)[0],
      right: runs.slice(end, end + 1)[0],
      deletes: runs.slice(start, end),
    });
  });
  return hunks;
}

/** Gives the stand-ins for a sent edit's text the ids that it turned out to get, from `first` on. */
export function identify(hunks: Hunk[], first: Span): Hunk[] {
  const real = (span: Span) =>
    span.stream === "sent" ? { ...span, stream: first.stream, counter: first.counter + span.counter } : span;
  return hunks.map(({ left, right, deletes, ...typing }) => ({
    ...typing,
    left: left && real(left),
    right: right && real(right),
    deletes: deletes.map(real),
  }));
}

function named({ left, right, deletes }: Hunk): Span[] {
  return [left ?? [], right ?? [], deletes].flat();
}

/** The newest character of each stream that the hunks name. A peer that has had it has had the earlier ones too. */
export function newestNamed(hunks: Hunk[]): Span[] {
  const ends = new Map<string, number>();
  for (const { stream, counter, length } of hunks.flatMap(named)) {
    ends.set(stream, Math.max(ends.get(stream) ?? 0, counter + length));
  }
  return [...ends].map(([stream, end]) => ({ stream, counter: end - 1, length: 1 }));
}

export interface Placing {
  changes: ChangeSet;
  /** Those of `standIns("typed")` that the inserted characters had before, from left to right. */
  ids: Span[];
  /** Nothing of these is in `changes`, not even their deletes. */
  unplaced: Hunk[];
}

/**
 * If the typing `mayBeSaved` already, none of its text is placed: a colleague may have deleted it, and that looks the
 * same as if it had never come. To delete the same characters again does no harm.
 *
 * In the streams that are `incomplete`, as on an old disk, text that is missing has not been deleted and may come back.
 * Typing that went on where an `earlier` hunk had been goes behind what another tab has saved of that.
 */
export function place(
  copy: Copy,
  hunks: Hunk[],
  mayBeSaved: boolean,
  incomplete: Set<string>,
  earlier: Hunk[] = [],
): Placing {
  const mayComeBack = (span: Span) => incomplete.has(span.stream) && lengthOf(copy.runs.find(span)) < span.length;
  const parts: (Range & { insert?: string; ids?: Span })[] = [];
  const unplaced: Hunk[] = [];
  let counter = 0;
  for (const hunk of hunks) {
    const ids = { stream: "typed", counter, length: countCodePoints(hunk.text) };
    counter += ids.length;
    if (named(hunk).some(mayComeBack)) {
      unplaced.push(hunk);
      continue;
    }
    const targets = hunk.deletes.flatMap((span) => copy.runs.find(span));
    if (hunk.text !== "") {
      const position = mayBeSaved ? undefined : (behindEarlier(hunk, earlier, copy) ?? positionOf(hunk, targets, copy));
      if (position === undefined) {
        unplaced.push(hunk);
        continue;
      }
      parts.push({ from: position, to: position, insert: hunk.text, ids });
    }
    for (const target of targets) parts.push(target);
  }
  parts.sort((a, b) => a.from - b.from || a.to - b.to);
  const specs = parts.map((part) => ({ ...copy.offsets(part), insert: part.insert }));
  return { changes: ChangeSet.of(specs, copy.text.length, "\n"), ids: parts.flatMap(({ ids }) => ids ?? []), unplaced };
}

/** Whether nothing has come between any hunk's neighbours, as its own text would have if it had been saved. */
export function areUntouched(copy: Copy, hunks: Hunk[]): boolean {
  const { runs } = copy;
  return hunks.every((hunk) => {
    const left = hunk.left ? runs.find(hunk.left)[0]?.to : 0;
    const right = hunk.right ? runs.find(hunk.right)[0]?.from : runs.length;
    return hunk.text === "" || right - left === lengthOf(hunk.deletes.flatMap((span) => runs.find(span)));
  });
}

/** If an earlier hunk was typed at the same place, and all of it or its start now stands there: the end of that. */
function behindEarlier(hunk: Hunk, earlier: Hunk[], copy: Copy): number | undefined {
  const isSame = (a?: Span, b?: Span) => a?.stream === b?.stream && a?.counter === b?.counter;
  const own = earlier.find(({ right }) => isSame(right, hunk.right));
  if (!own || hunk.deletes.length > 0 || own.deletes.some((span) => copy.runs.find(span).length > 0)) return undefined;
  const left = own.left ? copy.runs.find(own.left)[0]?.to : 0;
  const right = own.right ? copy.runs.find(own.right)[0]?.from : copy.runs.length;
  if (left === undefined || right === undefined || left >= right) return undefined;
  const { from, to } = copy.offsets({ from: left, to: right });
  const between = copy.text.sliceString(from, to);
  const end = endOfOwn(own.text, between);
  return end === undefined ? undefined : left + countCodePoints(between.slice(0, end));
}

/** Where `own` typing, or its start, ends in the text that has `come` at its place. Others' may be on either side. */
export function endOfOwn(own: string, come: string): number | undefined {
  if (own === "" || come === "") return undefined;
  if (own.startsWith(come)) return come.length;
  return come.includes(own) ? come.indexOf(own) + own.length : undefined;
}

/** `targets` are what is left of the text that the hunk replaces. */
function positionOf(hunk: Hunk, targets: Range[], copy: Copy): number | undefined {
  const { runs, text } = copy;
  const left: number | undefined = hunk.left ? runs.find(hunk.left)[0]?.to : 0;
  const right: number | undefined = hunk.right ? runs.find(hunk.right)[0]?.from : runs.length;
  // A return after a removal can put the two the other way round.
  if (left > right) return undefined;
  if (targets.length > 0) return targets[0].from;

  // Typing belongs with the neighbours on its own line. A line end that outlived them now ends some other line.
  const [beginsLine, endsLine] = [/^\r?\n/.test(hunk.text), hunk.text.endsWith("\n")];
  const joinsLeft = !beginsLine && /[^\n]$/.test(hunk.before);
  const joinsRight = !endsLine && /^[^\r\n]/.test(hunk.after);
  if (joinsLeft || joinsRight) return (joinsLeft ? left : undefined) ?? (joinsRight ? right : undefined);
  if (endsLine || left === undefined || right === undefined) return left ?? right;

  const { from, to } = copy.offsets({ from: left, to: right });
  const between = text.sliceString(from, to);
  const restOfLine = /^[^\r\n]*/.exec(between)![0];
  // A colleague may have finished the line that it follows. Any other line is the first of their passage.
  if (restOfLine === "" || /[^\n]$/.test(hunk.before)) return left + countCodePoints(restOfLine);
  // Ahead of a colleague's entry it would run into their heading, and after it pass for theirs, unless it has its own.
  return /^#/m.test(between) && !/^(\r?\n)+#/.test(hunk.text) ? undefined : right;
}

export function lengthOf(ranges: Range[]): number {
  return ranges.reduce((sum, { from, to }) => sum + to - from, 0);
}
