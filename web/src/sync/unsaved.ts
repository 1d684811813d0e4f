// The list of typing that the peer did not save, and never will by itself. All tabs of a browser show the same list,
// and only its user takes anything off it.

import { signal } from "@preact/signals";
import { freshId } from "../peer/api";
import { Shelf, type Store } from "../storage";
import type { Typing } from "./hunks";

export type Reason =
  /** Its neighbours are gone. */
  | "no-place"
  /** The peer may have saved it, and cannot say. */
  | "unknown"
  /** Another tab may have saved it, and its user has deleted some of it since. */
  | "taken-back"
  /** The same, of typing so long that only its end is listed. */
  | "taken-back-in-part"
  /** It was typed for a peer that was served from this address before. */
  | "other-peer"
  /** Whoever typed it has been signed out, and someone else is signed in. */
  | "other-person"
  | { refused: string };

export interface Unsaved {
  id: string;
  doc: string;
  /** When it was listed, in milliseconds on the browser's clock. */
  at: number;
  reason: Reason;
  typing: Typing[];
}

export class UnsavedList {
  /** Oldest first. */
  readonly entries = signal<Unsaved[]>([]);
  private readonly shelf: Shelf<Unsaved>;
  /** Those for which the storage has had no room. */
  private unstored: Unsaved[] = [];

  constructor(store: Store) {
    this.shelf = new Shelf(store, "driftline.unsaved.");
    this.refresh();
  }

  get isStored(): boolean {
    return this.unstored.length === 0;
  }

  add(doc: string, at: number, reason: Reason, pieces: Typing[]): void {
    const typing = pieces.map(({ text, before, deleted, after }) => ({ text, before, deleted, after }));
    this.unstored.push({ id: freshId(), doc, at, reason, typing });
    this.refresh();
  }

  discard(id: string): void {
    this.unstored = this.unstored.filter((entry) => entry.id !== id);
    this.shelf.remove(id);
    this.refresh();
  }

  /** Stores what there is room for by now, and takes in what other tabs have done. */
  refresh(): void {
    this.unstored = this.unstored.filter((entry) => !this.shelf.put(entry.id, entry));
    const known = this.entries.peek();
    const stored = this.shelf
      .keys()
      .flatMap((id) => known.find((entry) => entry.id === id) ?? this.shelf.get(id) ?? []);
    const entries = [...stored, ...this.unstored].sort((a, b) => a.at - b.at || a.id.localeCompare(b.id));
    if (entries.length !== known.length || entries.some((entry) => !known.includes(entry)))
      this.entries.value = entries;
  }
}
