// Which reports this browser's user has read, so that a second return does not retell the first.

import { computed, signal } from "@preact/signals";
import { status } from "../peer/status";
import type { Report } from "../peer/types";
import { browserStore, Shelf } from "../storage";
import type { Span } from "../sync/runs";
import { Seen } from "./seen";

interface Reading {
  ids: Span[];
  /** The peer's `reports_digest` when all had been read. */
  digest?: string;
  /** The number of the last notice of a reordering. */
  reordering?: number;
}

const shelf = new Shelf<Reading>(browserStore(), "driftline.reports-read.");
const peerKey = computed(() => status.value?.key ?? "");
const marked = signal<Reading>();
const reading = computed(() => marked.value ?? shelf.get(peerKey.value) ?? { ids: [] });

export const reportsRead = computed(() => new Seen(reading.value.ids));

/** Counts would not do: the peer's begins again with a new disk, and a corrected outcome does not raise it. */
export const hasNewReports = computed(
  () => !!status.value?.reports && status.value.reports_digest !== reading.value.digest,
);

/** The peer's numbers begin again with a new disk. */
export const lastReorderingRead = computed(() => {
  const read = reading.value.reordering ?? 0;
  return read <= (status.value?.reorderings ?? 0) ? read : 0;
});

/** `digest` is given if these are all that there are. */
export function markRead(reports: Report[], reordering: number, digest?: string): void {
  marked.value = { ids: Seen.of(reports).ids, digest, reordering };
  shelf.put(peerKey.value, marked.value);
}
