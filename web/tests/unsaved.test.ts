// Typing that meets a gap, a limit or a refusal ends up in its own place, or on the list of unsaved typing.

import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { BrowserContext, Page } from "playwright-core";
import { expect, test } from "vitest";
import { docLink } from "../src/route";
import {
  becomesSaved,
  comesToSay,
  comesToShow,
  IS_FIREFOX,
  newProfile,
  openDoc,
  shown,
  testInChromium,
  visit,
} from "./support/browser";
import { lonePeer, type Peer, scratchFolder, shipmate, stationAndShip } from "./support/fleet";

const DOC = "log.md";
const DAY_MS = 86_400_000;

const listed = (page: Page) => page.locator(".unsaved mark").allTextContents();
const saveState = (page: Page) => page.locator(".save-state").textContent();

async function press(page: Page, ...keys: string[]) {
  for (const key of keys) await page.keyboard.press(key);
}

async function alone(text: string): Promise<{ peer: Peer; profile: BrowserContext }> {
  const peer = await lonePeer();
  await peer.create(DOC, text);
  return { peer, profile: await newProfile({ permissions: ["clipboard-read", "clipboard-write"] }) };
}

/** Once the page knows that the peer is down, it sends nothing. */
async function takeDown(peer: Peer, page: Page) {
  await peer.kill();
  await comesToSay(page, "May be out of date");
}

test("a box that is ticked during a restart is ticked on its own line, among lines that are much the same", async () => {
  const { peer, profile } = await alone("Tanks\n- [ ] Tank 2 drained\n");
  let isShut = false;
  await profile.routeWebSocket(/live/, (socket) => (isShut ? socket.close() : void socket.connectToServer()));
  const page = await openDoc(peer, DOC, profile);
  isShut = true;
  await peer.kill();
  await press(page, "Control+Home", "ArrowDown", "ArrowRight", "ArrowRight", "ArrowRight", "Delete", "x");
  await peer.start();
  await peer.edit(DOC, [6, 0, "- [ ] Tank 1 drained\n"]);
  isShut = false;
  await becomesSaved(page);
  await peer.comesToShow(DOC, "Tanks\n- [ ] Tank 1 drained\n- [x] Tank 2 drained\n");
});

test("undo after a catch-up leaves alone a sentence that shares letters with the one it replaced", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "Runway:\n");
  await ship.comesToShow(DOC, "Runway:\n");
  const profile = await newProfile();
  const heard: string[] = [];
  await profile.routeWebSocket(/live/, (socket) =>
    socket.connectToServer().onMessage((message) => (heard.push(`${message}`), socket.send(message))),
  );
  const page = await openDoc(ship, DOC, profile);
  await page.keyboard.insertText("Safe to land.");
  await station.comesToShow(DOC, "Runway:\nSafe to land.\n");
  link.isCut = true;
  await station.command("remove", "bo");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  await station.edit(DOC, [8, 13, "Soft snow, do not land."]);
  await station.edit(DOC, [0, 0, "x".repeat(100_000)]);
  await station.edit(DOC, [0, 100_000, ""]);
  // Once cleanup has passed the ship by, it can catch up only by taking a whole copy.
  await expect.poll(async () => (await station.status()).markers).toBe(0);
  link.isCut = false;
  await comesToShow(page, "Runway:\nSoft snow, do not land.\n");
  expect(heard.find((message) => message.includes("Soft snow"))).toContain('"ids":null');
  await press(page, "Control+z", "Control+Home", "#");
  await expect.poll(() => station.text(DOC)).toContain("#");
  await becomesSaved(page);
  expect(await ship.text(DOC)).toBe("#Runway:\nSoft snow, do not land.\n");
});

test("a draft that was never sent is handed in after a weekend", async () => {
  const { peer, profile } = await alone("Ice log\n\n## Friday\nCalm.\n");
  const page = await openDoc(peer, DOC, profile);
  await takeDown(peer, page);
  await page.keyboard.type("Crevasse at marker 12.");
  await press(page, "Control+Home", "#", "Space");
  await page.close();
  await profile.clock.setSystemTime(Date.now() + 2 * DAY_MS);
  await peer.start();
  await visit(peer, "#/", profile);
  await peer.comesToShow(DOC, "# Ice log\n\n## Friday\nCalm.\nCrevasse at marker 12.\n");
});

test("an unanswered edit of two days ago is asked about, and listed if something stands in its place", async () => {
  const { peer, profile } = await alone("Wind:");
  const page = await openDoc(peer, DOC, profile);
  peer.freeze();
  await page.keyboard.type(" 40 kn");
  await page.close();
  await peer.kill();
  await peer.start();
  await peer.edit(DOC, [5, 0, " calm"]);
  await profile.clock.setSystemTime(Date.now() + 2 * DAY_MS);
  const next = await visit(peer, "#/", profile);
  await comesToSay(next, "It may have been saved");
  expect([await listed(next), await peer.text(DOC)]).toEqual([[" 40 kn"], "Wind: calm"]);
});

test("typing whose line is gone is listed in every tab, until its user discards it", async () => {
  const { peer, profile } = await alone("Tank 2: SHUT\nTank 3: SHUT");
  const page = await openDoc(peer, DOC, profile);
  await takeDown(peer, page);
  await press(page, "Backspace", "Backspace", "Backspace", "Backspace");
  await page.keyboard.type("OPEN");
  await page.close();
  await peer.start();
  await peer.edit(DOC, [12, 13, ""]);
  const tabs = [await openDoc(peer, DOC, profile), await visit(peer, "#/fleet", profile)];
  for (const tab of tabs) await expect.poll(() => listed(tab)).toEqual(["OPEN"]);
  await tabs[0].keyboard.type("!");
  await peer.comesToShow(DOC, "Tank 2: SHUT!");
  await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
  await tabs[1].reload();
  await expect.poll(() => saveState(tabs[1])).toBe("Some typing was not saved");

  await tabs[1].getByRole("button", { name: "Copy" }).click();
  await comesToSay(tabs[1], "Copied");
  expect(await tabs[1].evaluate(() => navigator.clipboard.readText())).toBe("OPEN");
  // Firefox's driver sends only single clicks.
  await tabs[1].getByRole("button", { name: "Discard" }).click({ clickCount: IS_FIREFOX ? 1 : 2, delay: 100 });
  expect(await listed(tabs[1])).toEqual(["OPEN"]);
  await tabs[1].getByRole("button", { name: "Discard for good" }).click();
  for (const tab of tabs) await comesToSay(tab, "Saved on this laptop");
});

test("a delete of text that an old disk lacks is listed, and one of text that a colleague has deleted is not", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "Windy.\nTank 1\nTank 2\n");
  await ship.comesToShow(DOC, "Windy.\nTank 1\nTank 2\n");
  await ship.kill("SIGTERM");
  const backup = scratchFolder();
  cpSync(ship.dir, backup, { recursive: true });
  await ship.start();
  await station.edit(DOC, [21, 0, "Safe to land.\n"]);
  await ship.comesToShow(DOC, "Windy.\nTank 1\nTank 2\nSafe to land.\n");

  const profile = await newProfile();
  let isShut = false;
  await profile.routeWebSocket(/live/, (socket) => (isShut ? socket.close() : void socket.connectToServer()));
  const page = await openDoc(ship, DOC, profile);
  isShut = true;
  await takeDown(ship, page);
  await press(page, "Control+Home", "Shift+End", "Delete");
  await station.edit(DOC, [0, 6, ""]);
  await ship.start();
  await ship.comesToShow(DOC, "\nTank 1\nTank 2\nSafe to land.\n");
  isShut = false;
  await becomesSaved(page);
  expect(await page.locator(".unsaved").count()).toBe(0);

  link.isCut = true;
  await takeDown(ship, page);
  await press(page, "Control+End", "ArrowUp", "Shift+End", "Delete");
  rmSync(ship.dir, { recursive: true });
  cpSync(backup, ship.dir, { recursive: true });
  await ship.start();
  await expect.poll(() => page.locator(".unsaved s").allTextContents()).toEqual(["Safe to land."]);
});

test("an old disk that is catching up shows its text only to someone who asks to write in it", async () => {
  const { station, ship, link } = await stationAndShip();
  const mate = await shipmate(station, ship);
  await station.create(DOC, "Windy.\n");
  for (const peer of [ship, mate]) await peer.comesToShow(DOC, "Windy.\n");
  link.isCut = true;
  for (const peer of [ship, mate]) await peer.kill("SIGTERM");
  await station.edit(DOC, [0, 0, "No landing.\n"]);
  const backup = scratchFolder();
  cpSync(ship.dir, backup, { recursive: true });
  rmSync(ship.dir, { recursive: true });
  cpSync(backup, ship.dir, { recursive: true });
  for (const peer of [mate, ship]) await peer.start();
  await expect.poll(() => ship.text(DOC).catch(() => "waits")).toBe("waits");

  const [reader, writer] = [await visit(ship, docLink(DOC)), await visit(ship, docLink(DOC))];
  await comesToSay(reader, "This laptop is catching up");
  await writer.getByRole("button", { name: "Write in the old copy meanwhile" }).click();
  await comesToShow(writer, "Windy.\n");
  await writer.locator(".cm-content").press("ControlOrMeta+End");
  await writer.keyboard.type("Calm.");
  await becomesSaved(writer);
  expect(await reader.locator(".cm-content").count()).toBe(0);

  link.isCut = false;
  await comesToShow(reader, "No landing.\nWindy.\nCalm.\n");
});

test("a draft that its tab went on to save, as a crash of the browser can bring back, is not saved twice", async () => {
  const { peer, profile } = await alone("Wind:");
  const page = await openDoc(peer, DOC, profile);
  await takeDown(peer, page);
  await page.keyboard.type(" 40 kn");
  const stored = await page.evaluate(() => Object.entries(localStorage).filter(([key]) => key.includes("draft")));
  await peer.start();
  await becomesSaved(page);
  await page.close();
  const next = await visit(peer, "#/", profile);
  await next.evaluate((stored) => stored.forEach((item) => localStorage.setItem(...item)), stored);
  await comesToSay(next, "It may have been saved");
  expect(await peer.text(DOC)).toBe("Wind: 40 kn");
});

test("ten thousand replacements are saved, and so are their undoing and what is typed next", async () => {
  const rows = "1,2,3,4,5,6\n".repeat(2001);
  const { peer, profile } = await alone(rows);
  const page = await openDoc(peer, DOC, profile);
  await press(page, "Control+f");
  await page.locator("input[name=search]").pressSequentially(",");
  await page.locator("input[name=replace]").pressSequentially(";");
  await page.locator("[name=replaceAll]").click();
  await peer.comesToShow(DOC, rows.replaceAll(",", ";"));
  await page.locator(".cm-content").press("Control+z");
  await press(page, "Control+End");
  await page.keyboard.insertText("Pump 2 failed.");
  await peer.comesToShow(DOC, `${rows}Pump 2 failed.\n`);
});

test("a paste that is more than one message can hold stops nothing from being saved", async () => {
  const { peer, profile } = await alone("Day 1.\n");
  const page = await openDoc(peer, DOC, profile);
  await page.locator(".cm-content").evaluate((editor) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/plain", `${"x".repeat(999)}\n`.repeat(34_000));
    editor.dispatchEvent(Object.assign(new Event("paste", { bubbles: true, cancelable: true }), { clipboardData }));
  });
  await expect.poll(async () => (await peer.text(DOC)).length).toBeGreaterThan(1000);
  await press(page, "Control+z");
  await page.keyboard.insertText("Day 2.");
  await becomesSaved(page);
  expect((await peer.text(DOC)).slice(0, 100)).toBe("Day 1.\nDay 2.\n");
});

test("what a revoked laptop refuses is listed, and its editor takes no more", async () => {
  const { station, ship } = await stationAndShip();
  await station.create(DOC, "Day 1.\n");
  await ship.comesToShow(DOC, "Day 1.\n");
  const page = await openDoc(ship, DOC);
  await page.route("**/v1/status*", () => {});
  await station.command("revoke", "bo");
  await expect.poll(async () => (await ship.status()).state).toBe("revoked");
  await page.keyboard.insertText("Last reading: 4.2");
  await comesToSay(page, "Read only");
  await press(page, "x", "F2");
  expect(await shown(page)).toBe("Day 1.\n");
  await page.close();
  const next = await visit(ship, "#/", page.context());
  await expect.poll(() => listed(next)).toEqual(["Last reading: 4.2\n"]);
});

testInChromium("where a browser has no locks, a crashed tab's draft is handed in", async () => {
  const { peer, profile } = await alone("Day 1.\n");
  const config = join(peer.dir, "config.toml");
  writeFileSync(config, readFileSync(config, "utf8").replace("allowed_hosts = []", 'allowed_hosts = ["hut"]'));
  await peer.kill();
  await peer.start();
  const fromAfar = Object.create(peer, { url: { value: peer.url.replace("127.0.0.1", "hut") } });
  fromAfar.ask = peer.ask.bind(peer);
  const [witness, page] = [await visit(fromAfar, "#/", profile), await openDoc(fromAfar, DOC, profile)];
  expect(await page.evaluate(() => "locks" in navigator)).toBe(false);
  await takeDown(peer, page);
  await page.keyboard.insertText("Day 2.");
  await witness.waitForFunction(() => JSON.stringify(localStorage).includes("Day 2."));
  await comesToSay(witness, "Not yet saved");
  await Promise.all([page.waitForEvent("crash"), page.goto("chrome://crash").catch(() => {})]);
  await peer.start();
  await comesToShow(await openDoc(fromAfar, DOC, profile), "Day 1.\nDay 2.\n");
});

test("the editor of a retired laptop takes no more", async () => {
  const { station, ship } = await stationAndShip();
  await station.create(DOC, "Day 1.\n");
  await ship.comesToShow(DOC, "Day 1.\n");
  const page = await openDoc(ship, DOC);
  await station.command("retire", "bo");
  await comesToSay(page, "Read only");
  await press(page, "x", "F2");
  expect([await shown(page), await listed(page)]).toEqual(["Day 1.\n", []]);
});

test("a waiting delete finds its text, though damage to an earlier edit has had that renamed", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "Day 1.\n");
  await expect.poll(async () => (await station.status()).reach).toBe("everyone");
  link.isCut = true;
  await ship.edit(DOC, [7, 0, "Calm at first.\n"]);
  await ship.edit(DOC, [22, 0, "The ice is safe."]);
  const page = await openDoc(ship, DOC);
  await ship.kill("SIGTERM");
  await comesToSay(page, "This browser keeps your typing");
  await press(page, "Shift+Home", "Backspace");
  await page.close();
  ship.destroy("Calm at first");
  await ship.start();
  link.isCut = false;
  await expect.poll(() => station.text(DOC)).toContain("The ice is safe.");
  await expect.poll(async () => (await ship.status()).reach).toBe("everyone");
  await visit(ship, "#/", page.context());
  await expect.poll(() => station.text(DOC)).not.toContain("The ice");
});

test.each(["keys", "a paste", ...(IS_FIREFOX ? [] : ["an input method"])])(
  "while shared typing is out of the editor, what %s would write over a selection is kept beside it",
  async (way) => {
    const { peer, profile } = await alone("Fuel is low. ");
    const page = await openDoc(peer, DOC, profile);
    await takeDown(peer, page);
    await page.keyboard.type("Day 2");
    await expect.poll(() => page.evaluate(() => Object.values(localStorage).join())).toContain("Day 2");
    // As another tab does, once it has saved a draft.
    await page.evaluate(() =>
      Object.keys(localStorage).map((key) => /draft/.test(key) && localStorage.removeItem(key)),
    );
    await comesToSay(page, "No selecting or deleting until your typing is back");
    await press(page, "Control+Home", ...Array(4).fill("Shift+ArrowRight"));
    if (way === "keys") await page.keyboard.type("水道");
    if (way === "a paste") {
      await page.evaluate(() => navigator.clipboard.writeText("水道"));
      await press(page, "Control+v");
    }
    if (way === "an input method") {
      const input = await profile.newCDPSession(page);
      for (const text of ["す", "すい", "水道"])
        await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
      await input.send("Input.insertText", { text: "水道" });
    }
    await peer.start();
    await peer.comesToShow(DOC, "Fuel水道 is low. ");
    await page.getByText("No selecting").waitFor({ state: "detached" });
  },
);
