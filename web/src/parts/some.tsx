import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "../format";

/** The start of a long list, and a button for more. */
export function Some<T>(props: { of: T[]; first: number; children: (shown: T[]) => ComponentChildren }) {
  const [limit, setLimit] = useState(props.first);
  const left = props.of.length - limit;
  return (
    <>
      {props.children(props.of.slice(0, limit))}
      {left > 0 && (
        <button class="quiet more" onClick={() => setLimit(limit * 4)}>
          Show more ({number(left)} left)
        </button>
      )}
    </>
  );
}
