import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

/** Presses Tab until the control with this text has the focus, and then Enter. */
async function tabTo(page: Page, text: string) {
  for (let presses = 0; presses < 40; presses++) {
    const focused = await page.evaluate(() => document.querySelector("a:focus, button:focus")?.textContent);
    if (focused?.startsWith(text)) return page.keyboard.press("Enter");
    await page.keyboard.press("Tab");
  }
  throw new Error(`Tab never reaches “${text}”`);
}

test.each(["light", "dark"] as const)("all is done by keyboard, on a small %s screen", async (colorScheme) => {
  const peer = await lonePeer();
  await peer.create("science/krill.md", "# Krill\n\n🐧 Dense swarm at 40 m.\n\n<img src=x onerror=alert(1)>");
  const page = await visit(peer, "#/", await newProfile({ colorScheme, viewport: { width: 1024, height: 600 } }));
  await comesToSay(page, "krill.md");
  await isUsable(page);

  await tabTo(page, "New document");
  await page.locator("dialog input:focus").waitFor();
  await isUsable(page);
  await page.keyboard.type("logs/day one?.md\n");
  await page.locator(".cm-content:focus").waitFor();
  await page.keyboard.press("F2");
  await page.keyboard.type("All *well*.");
  const entry = /^## \d{4}-\d\d-\d\d \d\d:\d\d UTC, ada\n\nAll \*well\*\.$/;
  await expect.poll(() => peer.text("logs/day one?.md")).toMatch(entry);
  await isUsable(page);

  await page.keyboard.press("ControlOrMeta+k");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("SWARM");
  await page.locator('[data-words="SWARM"]').waitFor();
  await isUsable(page);
  for (const key of ["ArrowDown", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("swarm");
  await page.keyboard.press("ControlOrMeta+e");
  await page.getByRole("heading", { name: "Krill", exact: true }).waitFor();
  expect(await page.locator(".preview img").count()).toBe(0);
  await isUsable(page);

  await page.keyboard.press("ControlOrMeta+k");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("day one");
  await page.locator('[data-words="day one"]').getByText("in its name").waitFor();
  await page.keyboard.press("Enter");
  await comesToSay(page, "UTC, ada");
  const download = page.waitForEvent("download");
  await tabTo(page, "Download");
  expect(readFileSync(await (await download).path(), "utf8")).toMatch(entry);

  await tabTo(page, "Fleet");
  await comesToSay(page, "Nobody is holding up cleanup");
  await isUsable(page);
  await tabTo(page, "Invite");
  await page.locator("dialog input:focus").waitFor();
  await page.keyboard.press("Enter");
  await comesToSay(page, /driftline join \S{20}/);
  await page.keyboard.press("Escape");
  await page.locator("dialog").waitFor({ state: "detached" });
});

test("a browser that has not signed in sees no documents, and is told what to do", async () => {
  const peer = await lonePeer();
  await peer.create("secret.md", "");
  const page = await (await newProfile()).newPage();
  await page.goto(`${peer.url}/#code=guessed`);
  await comesToSay(page, "driftline open");
  expect(await page.content()).not.toContain("secret");
  await page.goto(`${peer.url}/#token=${peer.token}`);
  await comesToSay(page, "secret.md");
  expect(page.url()).toBe(`${peer.url}/#/`);
});

test("a search that finds the peer down is answered once it is back", async () => {
  const peer = await lonePeer();
  await peer.create("krill.md", "Dense swarm");
  const page = await visit(peer);
  await comesToSay(page, "krill.md");
  await peer.kill();
  await page.locator("#search").fill("swarm");
  await comesToSay(page, "Cannot search just now");
  await peer.start();
  await comesToSay(page, "Dense swarm");
});
