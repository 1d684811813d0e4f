// Which reports this browser's user has read, so that a second return does not retell the first.

import { computed, signal } from "@preact/signals";
import { status } from "../peer/status";
import type { Report } from "../peer/types";

interface Read {
  count: number;
  /** For each stream, the counter of the last edit read. */
  through: Record<string, number>;
}

const key = computed(() => `driftline.reports-read.${status.value?.key}`);
const writes = signal(0);

export const reportsRead = computed<Read>(() => {
  void writes.value;
  return JSON.parse(localStorage.getItem(key.value) ?? "null") ?? { count: 0, through: {} };
});

export function isRead({ ids }: Report): boolean {
  const [stream, counter] = ids.split(":");
  return Number(counter) <= (reportsRead.value.through[stream] ?? -1);
}

export function markRead(reports: Report[]): void {
  const through: Read["through"] = {};
  for (const [stream, counter] of reports.map(({ ids }) => ids.split(":"))) {
    through[stream] = Math.max(through[stream] ?? 0, Number(counter));
  }
  localStorage.setItem(key.value, JSON.stringify({ count: reports.length, through }));
  writes.value++;
}
