import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "../format";

/** The start of a long list, and a button for more. */
export function useSome<T>(all: T[], first: number): { shown: T[]; more: ComponentChildren } {
  const [limit, setLimit] = useState(first);
  const left = all.length - limit;
  const more = left > 0 && (
    <button class="quiet more" onClick={() => setLimit(limit * 4)}>
      Show more ({number(left)} left)
    </button>
  );
  return { shown: all.slice(0, limit), more };
}

export function Some<T>(props: { of: T[]; first: number; children: (shown: T[]) => ComponentChildren }) {
  const { shown, more } = useSome(props.of, props.first);
  return (
    <>
      {props.children(shown)}
      {more}
    </>
  );
}
