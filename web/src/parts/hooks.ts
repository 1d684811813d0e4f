import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { explain } from "../peer/api";

const RETRY_MS = 1500;

export const MODIFIER = /Mac/.test(navigator.userAgent) ? "⌘" : "Ctrl";

/** Ctrl, or ⌘, with `key`. A function key works by itself. */
export function useShortcut(key: string, action: () => void, applies = (_: KeyboardEvent) => true): void {
  const latest = useRef(action);
  latest.current = action;
  useLayoutEffect(() => {
    const listener = (event: KeyboardEvent) => {
      const isModified = MODIFIER === "⌘" ? event.metaKey : event.ctrlKey;
      if (
        event.key?.toLowerCase() !== key.toLowerCase() ||
        (event.shiftKey && key.length === 1) ||
        isModified === /^F\d/.test(key) ||
        event.altKey ||
        event.defaultPrevented ||
        !applies(event)
      )
        return;
      event.preventDefault();
      if (!event.repeat && !document.querySelector("dialog[open]")) latest.current();
    };
    addEventListener("keydown", listener);
    return () => removeEventListener("keydown", listener);
  }, [key]);
}

export function useTitle(title: string): void {
  useEffect(() => void (document.title = `${title} · Driftline`), [title]);
}

/** Something that the user asks of the peer, which takes a while and may fail. */
export function useAction() {
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState<string>();
  // A second click can come before the first is drawn.
  const isRunning = useRef(false);
  async function run(task: () => Promise<unknown>) {
    if (isRunning.current) return;
    isRunning.current = true;
    setBusy(true);
    setError(undefined);
    await task().catch((error) => setError(explain(error)));
    isRunning.current = false;
    setBusy(false);
  }
  return { isBusy, error, run };
}

/** What `load` gave last. It runs again whenever `version` has changed, and until it succeeds, but never twice at once. */
export function useLoaded<T>(load: () => Promise<T>, version: unknown): { value?: T; error?: string } {
  const [loaded, setLoaded] = useState<{ value?: T; error?: string; version?: unknown }>({});
  const isLoading = useRef(false);
  useEffect(() => {
    if (isLoading.current || loaded.version === version) return;
    const run = async () => {
      isLoading.current = true;
      const next = await load().then(
        (value) => ({ value, version }),
        (error) => ({ value: loaded.value, error: explain(error) }),
      );
      isLoading.current = false;
      setLoaded(next);
    };
    const timer = setTimeout(run, loaded.error ? RETRY_MS : 0);
    return () => clearTimeout(timer);
  }, [version, loaded]);
  return loaded;
}
