import { afterEach, expect, test, vi } from "vitest";
import { Profile } from "../../tests/random/typist";
import { DurableStore } from "./durable-store";

afterEach(() => void vi.unstubAllGlobals());

/** An IndexedDB that has these writes, and takes no more. */
function havingSynced(writes: object[]): void {
  const request = (result: unknown) => ({
    result,
    set onsuccess(then: () => void) {
      queueMicrotask(then);
    },
  });
  const table = { getAll: () => request(writes), put() {}, delete() {} };
  vi.stubGlobal("indexedDB", {
    open: () => request({ transaction: () => ({ objectStore: () => table, commit() {} }) }),
  });
}

test("a draft that took the room which another gave up is recovered in a full storage", async () => {
  const quick = new Profile();
  const [put, sizeOf] = [quick.setItem, (key: string) => quick.getItem(key)?.length ?? 0];
  quick.setItem = (key, value) => {
    if (key.length === 1 && value.length + sizeOf(key === "a" ? "b" : "a") > 10) throw new Error("full");
    put(key, value);
  };
  quick.setItem("b", "Long ago.");
  havingSynced([
    { key: "a", value: "Crevasse.", stamp: 2 },
    { key: "b", value: ".", stamp: 1 },
  ]);
  await new DurableStore(quick).recover();
  expect([quick.getItem("a"), quick.getItem("b")]).toEqual(["Crevasse.", "."]);
});
