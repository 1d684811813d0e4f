// What the browser's storage loses, or refuses.

import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, newProfile, openDoc, profileOnDisk, testInChromium, visit } from "./support/browser";
import { lonePeer, scratchFolder } from "./support/fleet";

const DOC = "log.md";

function synced(page: Page): Promise<string> {
  return page.evaluate(async () => {
    const resultOf = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    if ((await indexedDB.databases()).length === 0) return "";
    const database = await resultOf(indexedDB.open("driftline"));
    return JSON.stringify(await resultOf(database.transaction("writes").objectStore("writes").getAll()));
  });
}

testInChromium("typing is kept though a crash has taken localStorage back to before it", async () => {
  const [folder, old] = [scratchFolder(), scratchFolder()];
  const quickStorage = join(folder, "Default", "Local Storage");
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.");
  const first = await profileOnDisk(folder);
  await comesToSay(await visit(peer, "#/", first), DOC);
  await first.close();
  cpSync(quickStorage, old, { recursive: true });

  const second = await profileOnDisk(folder);
  const page = await openDoc(peer, DOC, second);
  await peer.kill();
  await page.keyboard.type(" Day 2.");
  await expect.poll(() => synced(page)).toContain(" Day 2.");
  await second.close();
  rmSync(quickStorage, { recursive: true });
  cpSync(old, quickStorage, { recursive: true });

  await peer.start();
  await visit(peer, "#/", await profileOnDisk(folder));
  await peer.comesToShow(DOC, "Day 1. Day 2.");
});

test("where a browser stores nothing, the page works, and says that its tab must stay open", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.");
  const profile = await newProfile();
  await profile.addInitScript(() => {
    const refuse = () => {
      throw new DOMException("Access is denied", "SecurityError");
    };
    for (const name of ["localStorage", "indexedDB"]) Object.defineProperty(window, name, { get: refuse });
  });
  const page = await openDoc(peer, DOC, profile);
  await peer.kill();
  await page.keyboard.type(" Day 2.");
  await comesToSay(page, "Keep this tab open");
  await peer.start();
  await peer.comesToShow(DOC, "Day 1. Day 2.");
});

test("typing is still kept through a crash after the browser has closed its database", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.");
  const profile = await newProfile();
  await profile.addInitScript(() => {
    const open = IDBFactory.prototype.open;
    IDBFactory.prototype.open = function (...terms) {
      const opening = open.apply(this, terms);
      addEventListener("close-databases", () => opening.result.close());
      return opening;
    };
  });
  const page = await openDoc(peer, DOC, profile);
  await page.evaluate(() => dispatchEvent(new Event("close-databases")));
  await peer.kill();
  await page.keyboard.type(" Day 2.");
  await expect.poll(() => synced(page)).toContain(" Day 2.");

  await page.evaluate(() => {
    dispatchEvent(new Event("close-databases"));
    Object.defineProperty(window, "indexedDB", { value: undefined });
  });
  await page.keyboard.type(" Day 3.");
  await comesToSay(page, "could lose the last minute");
});
