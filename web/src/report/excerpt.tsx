import type { Text } from "@codemirror/state";
import { countCodePoints, toOffset } from "../sync/positions";
import { end, type Passage, start } from "./passages";

const CONTEXT = 70;
const WORD = 24;
/** Of a long passage, this much is shown from each end. */
const EDGE = 220;

/** A passage among its surroundings, with the user's own text marked. */
export function Excerpt({ text, passage }: { text: Text; passage: Passage }) {
  const slice = (from: number, to: number) => text.sliceString(toOffset(text, from), toOffset(text, to));
  const between = (from: number, to: number) => {
    const parts = [];
    let done = from;
    for (const [first, last] of passage.stretches.filter(([first, last]) => last >= from && first <= to)) {
      const own = slice(Math.max(first, from), Math.min(last, to));
      parts.push(slice(done, Math.max(first, from)), own ? <mark>{own}</mark> : <del title="You deleted text here" />);
      done = Math.min(last, to);
    }
    return [...parts, slice(done, to)];
  };
  // Cut in mid-word, "1.42 m" would read "42 m".
  const [left, right] = [Math.max(0, start(passage) - CONTEXT), end(passage) + CONTEXT];
  const from = left - countCodePoints(/\S*$/.exec(slice(Math.max(0, left - WORD), left))![0]);
  const to = right + countCodePoints(/^\S*/.exec(slice(right, right + WORD))![0]);
  return (
    <blockquote class="excerpt">
      {from > 0 && "…"}
      {to - from > 3 * EDGE
        ? [between(from, from + EDGE), <span class="skipped">⋯</span>, between(to - EDGE, to)]
        : between(from, to)}
      {toOffset(text, to) < text.length && "…"}
    </blockquote>
  );
}
