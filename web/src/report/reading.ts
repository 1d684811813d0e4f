// Which reports this browser's user has read, so that a second return does not retell the first.

import { computed, signal } from "@preact/signals";
import { status } from "../peer/status";
import type { Report } from "../peer/types";
import { Seen } from "./seen";

const key = computed(() => `driftline.reports-read.${status.value?.key}`);
const writes = signal(0);

export const reportsRead = computed(() => {
  void writes.value;
  const { count, ids } = JSON.parse(localStorage.getItem(key.value) ?? "null") ?? Seen.of([]);
  return new Seen(count, ids);
});

export function markRead(reports: Report[]): void {
  localStorage.setItem(key.value, JSON.stringify(Seen.of(reports)));
  writes.value++;
}
