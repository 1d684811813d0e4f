// One document on a peer, with no cleverness: every character is an object, and deleted ones stay.

import type { Change, Edit, Patch, Watched } from "../../src/peer/types";
import type { Answer } from "../../src/sync/replica";

interface Item {
  character: string;
  counter: number;
  isDeleted?: boolean;
}

const idOf = ({ counter }: Item) => `model:${counter}:1`;

export class ModelPeer {
  private items: Item[] = [];
  private versions = new Map<string, Item[]>();
  private receipts = new Map<string, string>();
  private versionCount = 0;
  private counter = 0;

  constructor(text = "") {
    this.edit([0, 0, text]);
  }

  private get visible(): Item[] {
    return this.items.filter((item) => !item.isDeleted);
  }

  get text(): string {
    return this.visible.map(({ character }) => character).join("");
  }

  read(): Watched {
    this.versions.set(`${++this.versionCount}`, this.visible);
    return { text: this.text, version: `${this.versionCount}`, runs: this.visible.map(idOf) };
  }

  restart(): void {
    this.versions.clear();
  }

  /** Someone else's. */
  edit(...patches: Patch[]): Change {
    return this.take({ id: `other-${this.counter}`, base: this.read().version, patches })!;
  }

  /** As a re-anchoring can. */
  moveToEnd(position: number, length: number): void {
    const moved = this.visible.slice(position, position + length);
    this.items = [...this.items.filter((item) => !moved.includes(item)), ...moved];
    this.restart();
  }

  retry(edit: Edit): Answer {
    this.take(edit);
    return this.receipts.has(edit.id) ? { savedAs: this.receipts.get(edit.id)! } : "rejected";
  }

  /** Nothing, if it is a repeat or its base is too old. */
  take({ id, base, patches }: Edit): Change | undefined {
    const seen = this.versions.get(base)?.slice();
    if (this.receipts.has(id) || !seen) return undefined;
    const [first, effects] = [this.counter++, [] as Patch[]];
    for (const [position, count, text] of patches) {
      const inserted: Item[] = [...text].map((character) => ({ character, counter: this.counter++ }));
      for (const item of seen.splice(position, count, ...inserted)) {
        if (!item.isDeleted) effects.push([this.visible.indexOf(item), 1, ""]);
        item.isDeleted = true;
      }
      this.items.splice(this.items.indexOf(seen[position - 1]) + 1, 0, ...inserted);
      if (text) effects.push([this.visible.indexOf(inserted[0]), 0, text]);
    }
    const ids = `model:${first}:${this.counter - first}`;
    this.receipts.set(id, ids);
    const runs = this.visible.filter(({ counter }) => counter > first).map(idOf);
    return { id, ids, version: this.read().version, patches: effects, runs, author: "someone" };
  }
}
