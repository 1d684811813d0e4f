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

/** `digest` is given if these are all that there are. */
export function markRead(reports: Report[], digest?: string): void {
  marked.value = { ids: Seen.of(reports).ids, digest };
  shelf.put(peerKey.value, marked.value);
}
