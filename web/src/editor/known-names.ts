// The names among which a preview looks for the targets of its links.

import { signal } from "@preact/signals";
import { ask } from "../peer/api";
import { repeat } from "../peer/polling";
import type { Listed } from "../peer/types";
import type { Names } from "./links";

const PAUSE_MS = 5000;

/** Undefined until the peer has answered once, or failed to. It is replaced only when a name has changed. */
export const knownNames = signal<Names>();

/** Returns how to stop. */
export function followNames(): () => void {
  return repeat(async () => {
    const names = await list().catch(() => knownNames.peek() ?? { documents: [], files: [] });
    if (JSON.stringify(names) !== JSON.stringify(knownNames.peek())) knownNames.value = names;
  }, PAUSE_MS);
}

async function list(): Promise<Names> {
  const documents = await ask<Listed[]>("GET", "/docs");
  return { documents: documents.map(({ name }) => name), files: [] };
}
