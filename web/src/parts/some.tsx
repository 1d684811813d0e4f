import type { ComponentChildren } from "preact";
import { useId } from "preact/hooks";
import { number } from "../format";
import { useRemembered } from "../visit";

/** The start of a long list, and a button for more. A list that has a `name` is as long again after Back. */
export function useSome<T>(all: T[], first: number, name?: string): { shown: T[]; more: ComponentChildren } {
  const id = useId();
  const [limit, setLimit] = useRemembered(name ?? id, first);
  const left = all.length - limit;
  const more = left > 0 && (
    <button type="button" class="quiet more" onClick={() => setLimit(limit * 4)}>
      Show more ({number(left)} left)
    </button>
  );
  return { shown: all.slice(0, limit), more };
}

export function Some<T>(props: { of: T[]; first: number; name?: string; children: (shown: T[]) => ComponentChildren }) {
  const { shown, more } = useSome(props.of, props.first, props.name);
  return (
    <>
      {props.children(shown)}
      {more}
    </>
  );
}
