// Drafts wait in the browser's storage, so that closing a tab loses nothing. A tab holds a lock on its draft for as
// long as it lives. Any other tab that gets the lock hands the draft in, under the ids that its owner used or would
// have used, so nothing is doubled however often that is tried.

import { signal } from "@preact/signals";
import { ask, docPath } from "../peer/api";
import { repeat } from "../peer/polling";
import { noteSaved, status } from "../peer/status";
import type { Snapshot } from "../peer/types";
import { type DraftEdit, ID_MEMORY_MS, isAlreadyIn, place } from "./draft";

interface Draft {
  doc: string;
  at: number;
  edits: DraftEdit[];
  /** Set by the owner as it goes. Browsers have no locks on plain HTTP other than loopback, and then go by this. */
  abandoned: boolean;
}

/** How many closed tabs left typing that the peer has yet to take. */
export const draftsLeft = signal(0);

/** Another peer may be served from this address one day. */
function prefix(): string {
  return `driftline.draft.${status.peek()?.key}.`;
}

export class Shelf {
  private readonly key: string;
  private unlock = () => {};
  private isLocked = !navigator.locks;
  private draft?: Draft;
  private isStored = true;

  constructor(
    private readonly doc: string,
    owner: string,
  ) {
    this.key = prefix() + owner;
    void navigator.locks?.request(this.key, () => {
      this.isLocked = true;
      this.store();
      return new Promise<void>((resolve) => (this.unlock = resolve));
    });
    addEventListener("beforeunload", this.warn);
    addEventListener("pagehide", this.abandon);
  }

  keep(edits: DraftEdit[]): void {
    if (edits.length === 0 && !this.draft) return;
    const at = this.draft && this.draft.edits[0].id === edits[0]?.id ? this.draft.at : Date.now();
    this.draft = edits.length === 0 ? undefined : { doc: this.doc, at, edits, abandoned: false };
    this.store();
  }

  close(): void {
    this.unlock();
    removeEventListener("beforeunload", this.warn);
    removeEventListener("pagehide", this.abandon);
  }

  private store(): void {
    this.isStored = !this.draft;
    try {
      if (this.draft && this.isLocked) localStorage.setItem(this.key, JSON.stringify(this.draft));
      else localStorage.removeItem(this.key);
      this.isStored ||= this.isLocked;
    } catch {
      // Storage is full. The older draft is still true as far as it goes, and leaving the page now asks first.
    }
  }

  private warn = (event: Event) => {
    if (!this.isStored) event.preventDefault();
  };

  private abandon = () => {
    if (!this.draft) return;
    this.draft.abandoned = true;
    this.store();
  };
}

export function handInDrafts(): void {
  repeat(async () => {
    let left = 0;
    for (const key of Object.keys(localStorage).filter((key) => key.startsWith(prefix()))) {
      const attempt = navigator.locks
        ? navigator.locks.request(key, { ifAvailable: true }, (lock) => lock && handIn(key, true))
        : handIn(key, false);
      await attempt.catch(() => left++);
    }
    draftsLeft.value = left;
  }, 1000);
}

async function handIn(key: string, isOwnerGone: boolean): Promise<void> {
  const draft: Draft | null = JSON.parse(localStorage.getItem(key) ?? "null");
  if (!draft || !(isOwnerGone || draft.abandoned)) return;
  const mayBeForgotten = Date.now() - draft.at > ID_MEMORY_MS;
  for (const [index, { id, pieces }] of draft.edits.entries()) {
    const { text, version } = await ask<Snapshot>("GET", docPath(draft.doc));
    if (index === 0 && mayBeForgotten && isAlreadyIn(text, pieces)) continue;
    await ask("POST", `${docPath(draft.doc)}/edits`, { id, base: version, patches: place(text, pieces) });
    noteSaved();
  }
  localStorage.removeItem(key);
}
