// The browser's storage, which all its tabs share.

export type Store = Pick<Storage, "getItem" | "setItem" | "removeItem" | "key" | "length">;

/** Where the browser lets no site store anything, it is as if the storage were always full. */
const NO_ROOM: Store = {
  length: 0,
  key: () => null,
  getItem: () => null,
  setItem() {
    throw new Error("this browser stores nothing");
  },
  removeItem() {},
};

export function browserStore(): Store {
  try {
    return localStorage;
  } catch {
    return NO_ROOM;
  }
}

/** Values of one kind. */
export class Shelf<T> {
  constructor(
    private readonly store: Store,
    private readonly prefix: string,
  ) {}

  keys(): string[] {
    const all = Array.from({ length: this.store.length }, (_, index) => this.store.key(index) ?? "");
    return all.filter((key) => key.startsWith(this.prefix)).map((key) => key.slice(this.prefix.length));
  }

  get(key: string): T | undefined {
    return JSON.parse(this.json(key) ?? "null") ?? undefined;
  }

  json(key: string): string | null {
    return this.store.getItem(this.prefix + key);
  }

  /** False if the storage is full. What the key had before is then still there. */
  put(key: string, value: T): boolean {
    try {
      this.store.setItem(this.prefix + key, JSON.stringify(value));
      return true;
    } catch {
      return false;
    }
  }

  remove(key: string): void {
    this.store.removeItem(this.prefix + key);
  }
}
