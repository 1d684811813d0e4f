// Entries that people add to a log while they are apart.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { becomesSaved, comesToSay, comesToShow, openDoc, testInChromium } from "./support/browser";
import { lonePeer, type Peer, stationAndShip } from "./support/fleet";

const DOC = "log.md";

const ROUTINE = [
  "Generator checked and running normally.",
  "Radio schedule kept with the base at noon.",
  "Fire alarms tested in every hut.",
  "All hands are accounted for tonight.",
].join("\n");

const timeless = async (peer: Peer) => (await peer.text(DOC)).replace(/\d{4}-.* UTC, /g, "");

/** Ada and Bo, with the log open. Without a `text`, each makes it once they are apart. */
async function onWatch(text?: string) {
  const { station, ship, link } = await stationAndShip();
  const peers = [station, ship];
  const comesToRest = async () => {
    for (const peer of peers) await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
  };
  const part = async () => {
    link.isCut = true;
    await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  };
  if (text === undefined) {
    await part();
    for (const peer of peers) await peer.create(DOC, "");
  } else {
    await station.create(DOC, text);
    await comesToRest();
  }
  const pages = { ada: await openDoc(station, DOC), bo: await openDoc(ship, DOC) };
  /** The log, once both have the same, and no conflict. */
  const meet = async () => {
    for (const page of Object.values(pages)) await becomesSaved(page);
    await part();
    link.isCut = false;
    await comesToRest();
    await expect.poll(async () => (await ship.text(DOC)) === (await station.text(DOC))).toBe(true);
    for (const peer of peers) expect(await peer.ask("GET", "/conflicts")).toEqual([]);
    return timeless(station);
  };
  return { ...pages, pages, station, ship, link, part, meet };
}

async function enter(page: Page, text: string): Promise<void> {
  await page.keyboard.press("F2");
  await page.keyboard.type(text);
}

test.each([
  ["ada", "bo", "Day 1.\n"],
  ["bo", "ada", "Day 1.\n"],
  ["ada", "bo", "Day 1."],
  ["bo", "ada", "Day 1."],
] as const)("an entry of %s's that an outage interrupts stays apart from %s's, after %j", async (one, other, text) => {
  const { pages, link, meet } = await onWatch(text);
  await enter(pages[one], "Pack ice is");
  await expect.poll(() => pages[other].locator(".cm-content").textContent()).toContain("Pack ice is");
  link.isCut = true;
  await pages[one].keyboard.type(" closing.");
  await enter(pages[other], "Runway is open.");
  expect(await meet()).toBe(`Day 1.\n\n## ${one}\n\nPack ice is closing.\n\n## ${other}\n\nRunway is open.\n`);
});

test("an entry whose peer is killed part-way is finished from its draft, beside a colleague's", async () => {
  const { ada, bo, station, ship } = await onWatch("Day 1.\n");
  await enter(bo, "Pack ice is");
  await expect.poll(() => station.text(DOC)).toContain("Pack ice is");
  await becomesSaved(bo);
  await ship.kill();
  await bo.keyboard.type(" closing.");
  await comesToSay(bo, "This browser keeps your typing");
  await bo.close();
  await enter(ada, "Runway is open.");
  await becomesSaved(ada);
  await ship.start();
  await expect.poll(() => ship.text(DOC)).toContain("Runway is open.");
  await openDoc(ship, DOC, bo.context());
  for (const peer of [station, ship]) {
    await expect
      .poll(() => timeless(peer))
      .toBe("Day 1.\n\n## bo\n\nPack ice is closing.\n\n## ada\n\nRunway is open.\n");
    await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
    expect(await peer.ask("GET", "/conflicts")).toEqual([]);
  }
});

test.each(["ada", "bo"] as const)("a line that %s types below their own entry stays under its heading", async (one) => {
  const { pages, part, meet } = await onWatch("Day 1.\n");
  const other = one === "ada" ? "bo" : "ada";
  await enter(pages[one], "Fog.");
  await expect.poll(() => pages[other].locator(".cm-content").textContent()).toContain("Fog.");
  await part();
  await enter(pages[other], "Clear.");
  await pages[one].keyboard.press("ControlOrMeta+End");
  await pages[one].keyboard.type("\nAnchored.");
  expect(await meet()).toBe(`Day 1.\n\n## ${one}\n\nFog.\n\nAnchored.\n\n## ${other}\n\nClear.\n`);
});

test.each(["ada", "bo"] as const)("a line that %s types under an old entry stays in that entry", async (one) => {
  const { pages, part, meet } = await onWatch("## 2020-01-09 06:00 UTC, cy\n\nFog.\n");
  const other = one === "ada" ? "bo" : "ada";
  await part();
  await enter(pages[other], "Clear.");
  await pages[one].keyboard.press("ControlOrMeta+End");
  await pages[one].keyboard.type("Anchored.");
  expect(await meet()).toBe(`## cy\n\nFog.\nAnchored.\n\n## ${other}\n\nClear.\n`);
});

test("entries that both add to a log with no last line break are no conflict", async () => {
  const { pages, part, meet } = await onWatch("## 2020-01-09 06:00 UTC, cy\n\nFog.");
  await part();
  const written = [];
  for (const [name, page] of Object.entries(pages)) {
    const entries = [`${name} is up.`, `${name} is done.`];
    for (const entry of entries) await enter(page, entry);
    written.push(entries.map((entry) => `\n\n## ${name}\n\n${entry}`).join("") + "\n");
  }
  expect([written, written.toReversed()].map((both) => `## cy\n\nFog.${both.join("")}`)).toContain(await meet());
});

test.each(["Day 1.\n", "Day 1.\r\n", ""])("lines that are typed at the end of %j stay two lines", async (text) => {
  const { ada, bo, part, meet } = await onWatch(text);
  await part();
  await ada.keyboard.type("Shore: plane landed.");
  await bo.keyboard.type("Ship: anchored.");
  const end = text.includes("\r") ? "\r\n" : "\n";
  const [shore, ship] = [`Shore: plane landed.${end}`, `Ship: anchored.${end}`];
  expect([text + shore + ship, text + ship + shore]).toContain(await meet());
});

test("entries with the same routine lines are no conflict", async () => {
  const { pages, part, meet } = await onWatch("Day 1.\n");
  await part();
  const written = [];
  for (const [name, page] of Object.entries(pages)) {
    const entries = [`${name} is up.`, `${ROUTINE}\nWind ${name.length} kn.`, `${name} is done.`];
    for (const entry of entries) await enter(page, entry);
    written.push(entries.map((entry) => `\n## ${name}\n\n${entry}\n`).join(""));
  }
  expect([written, written.toReversed()].map((both) => `Day 1.\n${both.join("")}`)).toContain(await meet());
});

test("the first entries of a log that both have made are no conflict", async () => {
  const { ada, bo, meet } = await onWatch();
  await enter(ada, "Runway is open.");
  await enter(bo, "Anchored.");
  const [shore, ship] = ["## ada\n\nRunway is open.\n", "## bo\n\nAnchored.\n"];
  expect([shore + ship, ship + shore]).toContain(await meet());
});

test("two who begin the last line at once can each undo their own", async () => {
  const { ada, bo } = await onWatch("Day 1.\n");
  await Promise.all([ada.keyboard.type("Plane lands at noon"), bo.keyboard.type("Boat is in the water")]);
  await expect.poll(() => ada.locator(".cm-content").textContent()).toContain("Boat is in the water");
  // A pause between two keys makes two steps of them.
  for (let step = 0; step < 20; step++) await ada.keyboard.press("ControlOrMeta+z");
  for (const page of [ada, bo]) await comesToShow(page, "Day 1.\nBoat is in the water\n");
});

testInChromium("a composed word closes the last line too", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.\n");
  const page = await openDoc(peer, DOC);
  const input = await page.context().newCDPSession(page);
  for (const text of ["k", "き", "きr", "きり"])
    await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await input.send("Input.insertText", { text: "霧" });
  await page.keyboard.type("!");
  await peer.comesToShow(DOC, "Day 1.\n霧!\n");
});
