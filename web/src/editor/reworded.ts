// A colleague who rewords the user's sentence leans on the words that they leave in it, which keep their ids even through a
// paste. Those are no longer the user's alone, and undo leaves them.

import { type ChangeDesc, StateEffect, StateField, type Text, Transaction } from "@codemirror/state";
import type { Range } from "../sync/runs";
import { DEPTH, isStep, partsOf, touch } from "./gaps";

/** How far a sentence is followed from a change. */
const REACH = 400;
const SENTENCES = new Intl.Segmenter(undefined, { granularity: "sentence" });

interface Typing {
  own: Range[];
  /** Parts of `own`. */
  shared: Range[];
}

const overlap = (a: Range, b: Range) => a.from < b.to && b.from < a.to;

function sentenceAt(doc: Text, at: number): Range {
  const start = Math.max(0, at - REACH);
  const { index, segment } = SENTENCES.segment(doc.sliceString(start, at + REACH)).containing(at - start)!;
  return { from: start + index, to: start + index + segment.length };
}

/** Without what the changes delete, or insert in their midst. */
function carried(ranges: Range[], changes: ChangeDesc): Range[] {
  const kept: Range[] = [];
  changes.iterGaps((start, startAfter, length) => {
    for (const { from, to } of ranges.filter((it) => overlap(it, { from: start, to: start + length })))
      kept.push({ from: Math.max(from - start, 0) + startAfter, to: Math.min(to - start, length) + startAfter });
  });
  return kept;
}

function joined(ranges: Range[]): Range[] {
  const all: Range[] = [];
  for (const range of ranges.filter(({ from, to }) => from < to).sort((a, b) => a.from - b.from)) {
    const last = all.at(-1);
    if (last && touch(last, range)) last.to = Math.max(last.to, range.to);
    else all.push({ ...range });
  }
  return all.slice(-DEPTH);
}

/** What a colleague's change leaves of a stretch of `own` typing, in the sentences where it both cuts that and types. */
function leftBy({ changes, newDoc }: Transaction, own: Range[]): Range[] {
  const parts = partsOf(changes);
  const cuts = parts.filter((part) => part.from < part.to && own.some((it) => overlap(it, part))).slice(-DEPTH);
  if (cuts.length === 0) return [];
  const stretches = own.filter((it) => cuts.some((cut) => overlap(it, cut)));
  const left = carried(stretches, changes);
  return parts
    .filter(({ after }) => after.from < after.to && cuts.some((cut) => isNear(cut.after, after)))
    .map(({ after }) => ({ from: sentenceAt(newDoc, after.from).from, to: sentenceAt(newDoc, after.to - 1).to }))
    .filter((sentences) => cuts.some((cut) => touch(cut.after, sentences)))
    .flatMap(({ from, to }) =>
      left.map((it) => ({ from: Math.max(from, it.from), to: Math.min(to, it.to) })).filter((it) => it.from < it.to),
    );
}

const isNear = (a: Range, b: Range) => touch(a, { from: b.from - REACH, to: b.to + REACH });

const setTyping = StateEffect.define<Typing>();

export const typing = StateField.define<Typing>({
  create: () => ({ own: [], shared: [] }),
  update(old, transaction) {
    for (const effect of transaction.effects) if (effect.is(setTyping)) return effect.value;
    if (!transaction.docChanged) return old;
    const { own, shared } = typingAfter(old, transaction.changes, isStep(transaction));
    const left = transaction.annotation(Transaction.remote) ? leftBy(transaction, old.own) : [];
    return { own, shared: joined([...shared, ...left]) };
  },
});

function typingAfter({ own, shared }: Typing, changes: ChangeDesc, isOwn: boolean): Typing {
  const typed = isOwn ? partsOf(changes).map(({ after }) => after) : [];
  return { own: joined([...carried(own, changes), ...typed]), shared: carried(shared, changes) };
}

/** For the mending of a `step`, which types again what that has deleted. `changes` is the sum of the two. */
export function typingMended(step: Transaction, changes: ChangeDesc): StateEffect<Typing> {
  return setTyping.of(typingAfter(step.startState.field(typing), changes, true));
}

/** What is left of a `place` that a `step` would delete, without the ends that belong to reworded sentences. */
export function unshared(step: Transaction, place: Range): Range {
  const { shared } = step.startState.field(typing);
  const head = shared.find(({ from, to }) => from <= place.from && place.from < to);
  const tail = shared.find(({ from, to }) => from < place.to && place.to <= to);
  const from = Math.min(head?.to ?? place.from, place.to);
  return { from, to: Math.max(from, tail?.from ?? place.to) };
}
