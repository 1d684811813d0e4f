// Text that is replaced with much the same text changes only in the words that differ. The rest keeps its ids, so a paste
// cannot bring back what a colleague has deleted from it meanwhile. The peer does the same for other clients, in
// `clients/paste.rs`. This one must know which characters it types before the peer has answered.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";
import { longestRising } from "./runs";

/** A stretch that both texts have: where it begins in the old one and in the new one, and its text. */
interface Kept {
  old: number;
  newer: number;
  text: string;
}

const LINE = /[^\n]*\n|[^\n]+/g;
const WORD = /[^\s。、，；！？]+/gu;
const TOKEN = new RegExp(`${WORD.source}|\\r\\n|[^]`, "gu");

const wordsIn = (text: string) => text.match(WORD)?.length ?? 0;

/** The same `changes` to `text`, without what they would delete and type again. */
export function narrowed(text: Text, changes: ChangeSet): ChangeSet {
  const specs: ChangeSpec[] = [];
  changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
    const [old, newer] = [text.sliceString(from, to), inserted.toString()];
    for (const gap of gapsBetween(old && newer ? unchanged(old, newer) : [], old.length, newer.length)) {
      const insert = newer.slice(gap.newer, gap.newerEnd);
      if (insert !== old.slice(gap.old, gap.oldEnd))
        specs.push({ from: from + gap.old, to: from + gap.oldEnd, insert });
    }
  });
  return ChangeSet.of(specs, text.length, "\n");
}

function gapsBetween(kept: Kept[], oldLength: number, newerLength: number) {
  return [...kept, { old: oldLength, newer: newerLength }].map((next, index) => {
    const { old, newer, text } = kept[index - 1] ?? { old: 0, newer: 0, text: "" };
    return { old: old + text.length, oldEnd: next.old, newer: newer + text.length, newerEnd: next.newer };
  });
}

/** Whole lines, and then words among the lines that differ. */
function unchanged(old: string, newer: string): Kept[] {
  const lines = shared(old, newer, LINE).filter(({ text }) => wordsIn(text) > 0);
  const words = gapsBetween(lines, old.length, newer.length).flatMap((gap) =>
    unchangedWords(old.slice(gap.old, gap.oldEnd), newer.slice(gap.newer, gap.newerEnd)).map((it) => ({
      old: gap.old + it.old,
      newer: gap.newer + it.newer,
      text: it.text,
    })),
  );
  return [...lines, ...words].sort((a, b) => a.old - b.old);
}

/** Two wordings share some words by chance. So any but those at their ends stay only if half of the shorter one does. */
function unchangedWords(old: string, newer: string): Kept[] {
  const isAtAnEnd = (it: Kept) =>
    it.old + it.newer === 0 || it.old + it.newer + 2 * it.text.length === old.length + newer.length;
  const all = shared(old, newer, TOKEN);
  const isAlike = 2 * all.reduce((sum, it) => sum + wordsIn(it.text), 0) >= Math.min(wordsIn(old), wordsIn(newer));
  const kept = all.filter((it) => isAtAnEnd(it) || (isAlike && wordsIn(it.text) > 0));
  return kept.some((it) => wordsIn(it.text) > 0) ? kept : [];
}

/** Patience diff: pairs the ends that are alike, then the parts that each side has just once, and goes on between those. */
function shared(old: string, newer: string, part: RegExp): Kept[] {
  const [olds, news] = [old, newer].map((text) =>
    Array.from(text.matchAll(part), (it) => ({ text: it[0], at: it.index })),
  );
  const partners = new Map<number, number>();
  const stretches = [[0, olds.length, 0, news.length]];
  for (let [a, aEnd, b, bEnd] of stretches) {
    while (a < aEnd && b < bEnd && olds[a].text === news[b].text) partners.set(a++, b++);
    while (a < aEnd && b < bEnd && olds[aEnd - 1].text === news[bEnd - 1].text) partners.set(--aEnd, --bEnd);
    const [here, there] = [unique(olds, a, aEnd), unique(news, b, bEnd)];
    const pairs = [...here].map(([text, at]) => [at, there.get(text) ?? -1]).filter((it) => !it.includes(-1));
    const anchors = longestRising(pairs, (it) => it[1]);
    for (const [x, y] of anchors) {
      stretches.push([a, x, b, y]);
      partners.set(x, y);
      [a, b] = [x + 1, y + 1];
    }
    if (anchors.length > 0) stretches.push([a, aEnd, b, bEnd]);
  }
  const kept: Kept[] = [];
  olds.forEach(({ text, at }, index) => {
    const partner = partners.get(index);
    if (partner === undefined) return;
    if (partners.get(index - 1) === partner - 1) kept.at(-1)!.text += text;
    else kept.push({ old: at, newer: news[partner].at, text });
  });
  return kept;
}

/** The index of each of these parts, or -1 if it stands more than once. */
function unique(parts: { text: string }[], from: number, to: number): Map<string, number> {
  const places = new Map<string, number>();
  for (let at = from; at < to; at++) places.set(parts[at].text, places.has(parts[at].text) ? -1 : at);
  return places;
}
