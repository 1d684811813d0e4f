// Back and Forward return to a page as it was left: scrolled as far, and with as much of each list shown.

import type { RefObject } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { route } from "./route";

const remembered = new Map<string, unknown>();

/** Like `useState`, but it belongs to this entry of the browser's history. `name` must be unique on the page. */
export function useRemembered<T>(name: string, initial: T): [T, (value: T) => void] {
  const key = `${route.value.visit} ${name}`;
  const [, redraw] = useState({});
  return [(remembered.get(key) as T | undefined) ?? initial, (value) => (remembered.set(key, value), redraw({}))];
}

/** A page fills in as its answers come, so its position is set again at each change, until the user takes over. */
export function useRememberedScroll(scroller: RefObject<HTMLElement | null>): void {
  const { visit } = route.value;
  useLayoutEffect(() => {
    const [element, key] = [scroller.current!, `${visit} scroll`];
    const top = Number(remembered.get(key) ?? 0);
    const restore = () => element.scrollTo({ top });
    const filling = new MutationObserver(restore);
    const ending = new AbortController();
    const options = { signal: ending.signal, passive: true, capture: true };
    restore();
    if (top > 0) filling.observe(element, { childList: true, subtree: true });
    for (const input of ["wheel", "pointerdown", "keydown"])
      addEventListener(input, () => filling.disconnect(), options);
    const note = () => route.peek().visit === visit && remembered.set(key, element.scrollTop);
    element.addEventListener("scroll", note, options);
    return () => (ending.abort(), filling.disconnect());
  }, [visit]);
}
