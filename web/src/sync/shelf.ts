// Values of one kind in the browser's storage, which all its tabs share.

export type Store = Pick<Storage, "getItem" | "setItem" | "removeItem" | "key" | "length">;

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
    return JSON.parse(this.store.getItem(this.prefix + key) ?? "null") ?? undefined;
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
