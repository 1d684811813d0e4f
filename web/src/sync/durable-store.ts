// Storage that outlives a crash of the browser.
//
// `localStorage` takes a write at once, even from a tab that is closing, but may keep it from the disk for a minute. So
// each write also goes to IndexedDB, which syncs it within moments. Writes are stamped, and `localStorage` notes the
// last stamp that it took. Whatever IndexedDB has with a later one was lost in a crash, and is written again.

import { signal } from "@preact/signals";
import { commit, openDatabase, resultOf } from "../database";
import type { Store } from "../storage";

const LAST_STAMP = "driftline.written";
const TABLE = "writes";

/** By then `localStorage` has long had a write on its own disk. */
const KEPT_MS = 3600 * 1000;

const RETRY_MS = 2000;

interface Write {
  key: string;
  /** Null for a removal. */
  value: string | null;
  stamp: number;
}

export class DurableStore implements Store {
  /** Writes are not reaching IndexedDB, so a crash of the browser could take the last minute of them. */
  readonly isFailing = signal(false);
  private database?: IDBDatabase;
  private readonly unsynced = new Map<string, Write>();
  private isSyncing = false;

  constructor(private readonly quick: Store) {}

  /** Must be over before the first write. If the browser has no IndexedDB to give, `localStorage` is all there is. */
  async recover(): Promise<void> {
    try {
      const table = (await this.begin()).objectStore(TABLE);
      const writes = await resultOf<Write[]>(table.getAll());
      const last = this.lastStamp;
      for (const { key, stamp } of writes) if (stamp <= last && stamp < Date.now() - KEPT_MS) table.delete(key);
      // What shrinks goes first, since the rest may need its room.
      const growth = ({ key, value }: Write) => (value?.length ?? 0) - (this.getItem(key)?.length ?? 0);
      for (const { key, value } of writes.filter(({ stamp }) => stamp > last).sort((a, b) => growth(a) - growth(b))) {
        if (value === null) this.removeItem(key);
        else this.setItem(key, value);
      }
    } catch (error) {
      console.warn("Typing that waits in this browser may not outlive its crash:", error);
    }
  }

  get length(): number {
    return this.quick.length;
  }

  key(index: number): string | null {
    return this.quick.key(index);
  }

  getItem(key: string): string | null {
    return this.quick.getItem(key);
  }

  setItem(key: string, value: string): void {
    this.quick.setItem(key, value);
    this.note(key, value);
  }

  removeItem(key: string): void {
    if (this.quick.getItem(key) === null) return;
    this.quick.removeItem(key);
    this.note(key, null);
  }

  private get lastStamp(): number {
    return Number(this.quick.getItem(LAST_STAMP));
  }

  private note(key: string, value: string | null): void {
    const stamp = Math.max(Date.now(), this.lastStamp + 1);
    this.unsynced.set(key, { key, value, stamp });
    // Writes that are made together are synced together: typing that moves from a draft to the list is in one of them.
    queueMicrotask(() => this.sync());
    try {
      this.quick.setItem(LAST_STAMP, String(stamp));
    } catch {
      // The write will be taken for lost, and made again.
    }
  }

  private async sync(): Promise<void> {
    if (this.isSyncing) return;
    this.isSyncing = true;
    while (this.unsynced.size > 0) {
      try {
        await this.writeUnsynced();
        this.isFailing.value = false;
      } catch {
        this.isFailing.value = true;
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
    this.isSyncing = false;
  }

  private async writeUnsynced(): Promise<void> {
    const transaction = await this.begin();
    const writes = [...this.unsynced.values()];
    for (const write of writes) transaction.objectStore(TABLE).put(write);
    await commit(transaction);
    for (const write of writes) if (this.unsynced.get(write.key) === write) this.unsynced.delete(write.key);
  }

  /** A browser may close the database at any time, as it does when the site's data is cleared. */
  private async begin(): Promise<IDBTransaction> {
    const begin = (database: IDBDatabase) => database.transaction(TABLE, "readwrite", { durability: "strict" });
    try {
      if (this.database) return begin(this.database);
    } catch {
      // It has been closed.
    }
    return begin((this.database = await openDatabase("driftline", TABLE)));
  }
}
