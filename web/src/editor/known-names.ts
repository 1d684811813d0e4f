// The names among which a preview looks for the targets of its links.

import { computed, signal } from "@preact/signals";
import { attachments, followAttachments } from "../files/list";
import { ask } from "../peer/api";
import { repeat } from "../peer/polling";
import type { Listed } from "../peer/types";
import type { Names } from "./links";

const PAUSE_MS = 5000;

// As text, so that only a change of a name makes the preview be drawn again.
const documents = signal<string>();
const files = computed(() => attachments.value && JSON.stringify([...attachments.value.keys()]));

export const areNamesKnown = () => documents.peek() !== undefined && files.peek() !== undefined;

export const knownNames = computed<Names>(() => ({
  documents: JSON.parse(documents.value ?? "[]"),
  files: JSON.parse(files.value ?? "[]"),
}));

/** Returns how to stop. */
export function followNames(): () => void {
  const take = (all: Listed[]) => (documents.value = JSON.stringify(all.map(({ name }) => name)));
  const stops = [followAttachments(), repeat(() => ask<Listed[]>("GET", "/docs").then(take, () => {}), PAUSE_MS)];
  return () => stops.forEach((stop) => stop());
}
