import { signal } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { ask } from "./api";

/** Runs `task` now, and again each time that it has been over for `pauseMs`. Returns how to stop. */
export function repeat(task: () => Promise<unknown>, pauseMs: number): () => void {
  let stopped = false;
  const run = () => {
    if (!stopped) void task().finally(() => setTimeout(run, pauseMs));
  };
  run();
  return () => (stopped = true);
}

const latest = new Map<string, unknown>();
const round = signal(0);

/** The page has changed something, and should not wait to show it. */
export function pollAgain(): void {
  round.value++;
}

/** The peer's latest answer to `GET path`. It is kept through failures, which the status line explains. */
export function usePolled<T>(path: string, pauseMs: number): T | undefined {
  const [, redraw] = useState({});
  const take = (value: T) => (latest.set(path, value), redraw({}));
  useEffect(() => repeat(() => ask<T>("GET", path).then(take, () => {}), pauseMs), [path, pauseMs, round.value]);
  return latest.get(path) as T | undefined;
}
