// Which reports this browser's user has read, so that a second return does not retell the first.

import { computed, effect, signal } from "@preact/signals";
import { ask } from "../peer/api";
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
const newDigest = computed(() => {
  const peer = status.value;
  return peer?.reports && peer.reports_digest !== reading.value.digest ? peer.reports_digest : undefined;
});

export const hasNewReports = signal(false);

// The digest also changes when a provisional report becomes final as it was, which is no news.
effect(() => {
  const [digest, read] = [newDigest.value, reading.value];
  if (!digest || !read.digest) return void (hasNewReports.value = !!digest);
  const isAllRead = (reports: Report[]) => reports.every((report) => reportsRead.peek().has(report));
  void ask<Report[]>("GET", "/reports")
    .then(isAllRead, () => false)
    .then((isRead) => {
      if (newDigest.peek() !== digest || reading.peek() !== read) return;
      if (isRead) keep({ ...read, digest });
      else hasNewReports.value = true;
    });
});

/** The peer's numbers begin again with a new disk. */
export const lastReorderingRead = computed(() => {
  const read = reading.value.reordering ?? 0;
  return read <= (status.value?.reorderings ?? 0) ? read : 0;
});

/** `digest` is given if these are all that there are. */
export function markRead(reports: Report[], reordering: number, digest?: string): void {
  keep({ ids: Seen.of(reports).ids, digest, reordering });
}

function keep(read: Reading): void {
  marked.value = read;
  shelf.put(peerKey.peek(), read);
}
