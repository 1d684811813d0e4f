// The id of every character of a text, in runs. Ids outlive restarts, cleanup and removals, so two texts can be matched
// by them without looking at a single letter. Everything here counts code points.

/** Consecutive ids of one stream. */
export interface Span {
  stream: string;
  counter: number;
  length: number;
}

export interface Range {
  from: number;
  to: number;
}

/** A range of the old text, and the ids of what replaces it. */
export interface Splice extends Range {
  spans: Span[];
}

/** A keystroke copies one block and the list of blocks, so neither may be long. */
const BLOCK_SPANS = 256;

interface Block {
  spans: Span[];
  length: number;
}

/** Reads "STREAM:COUNTER:LENGTH". */
export function parseSpan(ids: string): Span {
  const [first, second] = [ids.indexOf(":"), ids.lastIndexOf(":")];
  const [counter, length] = [Number(ids.slice(first + 1, second)), Number(ids.slice(second + 1))];
  return { stream: ids.slice(0, first), counter, length };
}

export function formatSpan({ stream, counter, length }: Span): string {
  return `${stream}:${counter}:${length}`;
}

/** Immutable, like the editor's text. */
export class Runs {
  /** The position at which each block ends. */
  private readonly ends: number[];
  private byStream?: Map<string, { span: Span; position: number }[]>;

  private constructor(private readonly blocks: Block[]) {
    let end = 0;
    this.ends = blocks.map(({ length }) => (end += length));
  }

  static of(spans: Span[]): Runs {
    return new Runs(intoBlocks(spans));
  }

  get length(): number {
    return this.ends.at(-1) ?? 0;
  }

  slice(from = 0, to = this.length): Span[] {
    const spans: Span[] = [];
    let index = countWhile(this.ends, (end) => end <= from);
    for (let position = this.ends[index - 1] ?? 0; position < to && index < this.blocks.length; index++) {
      for (const { stream, counter, length } of this.blocks[index].spans) {
        const [start, end] = [Math.max(from, position), Math.min(to, position + length)];
        if (start < end) spans.push({ stream, counter: counter + start - position, length: end - start });
        if ((position += length) >= to) break;
      }
    }
    return spans;
  }

  /** `splices` are in order, and all refer to this text. */
  apply(splices: Splice[]): Runs {
    if (splices.length === 0) return this;
    const first = countWhile(this.ends, (end) => end < splices[0].from);
    const last = countWhile(this.ends, (end) => end < splices.at(-1)!.to);
    let position = this.ends[first - 1] ?? 0;
    const parts = splices.flatMap(({ from, to, spans }) => {
      const kept = this.slice(position, from);
      position = to;
      return kept.concat(spans);
    });
    const changed = intoBlocks(parts.concat(this.slice(position, this.ends[last])));
    return new Runs(this.blocks.slice(0, first).concat(changed, this.blocks.slice(last + 1)));
  }

  /** The parts of `wanted` that are here, in the order of their ids. `skipped` says how far into it each begins. */
  find(wanted: Span): (Range & { skipped: number })[] {
    const runs = (this.byStream ??= this.index()).get(wanted.stream) ?? [];
    const found = [];
    let index = countWhile(runs, ({ span }) => span.counter + span.length <= wanted.counter);
    for (; index < runs.length && runs[index].span.counter < wanted.counter + wanted.length; index++) {
      const { span, position } = runs[index];
      const start = Math.max(span.counter, wanted.counter);
      const end = Math.min(span.counter + span.length, wanted.counter + wanted.length);
      const from = position + start - span.counter;
      found.push({ from, to: from + end - start, skipped: start - wanted.counter });
    }
    return found;
  }

  private index() {
    let end = 0;
    const runs = this.slice().map((span) => ({ span, position: (end += span.length) - span.length }));
    const byStream = new Map<string, typeof runs>();
    for (const run of runs.sort((a, b) => a.span.counter - b.span.counter)) {
      if (!byStream.get(run.span.stream)?.push(run)) byStream.set(run.span.stream, [run]);
    }
    return byStream;
  }
}

/** The ranges of `old` to replace, each with a range of `newer`. Characters that changed places go and come again. */
export function difference(old: Span[], newer: Runs): { old: Range; newer: Range }[] {
  let position = 0;
  const shared = old.flatMap((span) => {
    const start = (position += span.length) - span.length;
    return newer.find(span).map(({ from, to, skipped }) => ({ old: start + skipped, newer: from, length: to - from }));
  });
  const ending = { old: position, newer: newer.length, length: 0 };
  let reached = { old: 0, newer: 0 };
  return [...longestRising(shared, (run) => run.newer), ending].flatMap((kept) => {
    const gap = { old: { from: reached.old, to: kept.old }, newer: { from: reached.newer, to: kept.newer } };
    reached = { old: kept.old + kept.length, newer: kept.newer + kept.length };
    return gap.old.from < gap.old.to || gap.newer.from < gap.newer.to ? [gap] : [];
  });
}

/** The longest selection of `items` in which `value` rises. */
export function longestRising<T>(items: T[], value: (item: T) => number): T[] {
  type Chain = { item: T; earlier?: Chain };
  const bestByLength: Chain[] = [];
  for (const item of items) {
    const length = countWhile(bestByLength, (chain) => value(chain.item) < value(item));
    bestByLength[length] = { item, earlier: bestByLength[length - 1] };
  }
  const selection = [];
  for (let chain = bestByLength.at(-1); chain; chain = chain.earlier) selection.push(chain.item);
  return selection.reverse();
}

function intoBlocks(spans: Span[]): Block[] {
  const joined: Span[] = [];
  for (const span of spans) {
    const last = joined.at(-1);
    if (last?.stream !== span.stream || last.counter + last.length !== span.counter) joined.push(span);
    else joined[joined.length - 1] = { ...last, length: last.length + span.length };
  }
  const count = Math.ceil(joined.length / BLOCK_SPANS);
  const start = (index: number) => Math.floor((index * joined.length) / count);
  return Array.from({ length: count }, (_, index) => {
    const spans = joined.slice(start(index), start(index + 1));
    return { spans, length: spans.reduce((sum, { length }) => sum + length, 0) };
  });
}

/** A binary search: `holds` must be true of a start of `items`, and false of the rest. */
export function countWhile<T>(items: T[], holds: (item: T, index: number) => boolean): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (holds(items[middle], middle)) low = middle + 1;
    else high = middle;
  }
  return low;
}
