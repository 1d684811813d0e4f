// A key or a click changes just the text that its user meant.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import {
  becomesSaved,
  comesToSay,
  comesToShow,
  isUsable,
  newProfile,
  openDoc,
  PHONE,
  shown,
  testInChromium,
  visit,
} from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "log.md";

async function press(page: Page, ...keys: string[]) {
  for (const key of keys) await page.keyboard.press(key);
}

async function peerWith(text: string) {
  const peer = await lonePeer();
  await peer.create(DOC, text);
  return peer;
}

test.each(["Enter", "a click"])("no key replaces a search hit: Space scrolls, until %s begins editing", async (way) => {
  const text = `Dense swarm${"\nNothing to report.".repeat(200)}`;
  const peer = await peerWith(text);
  const page = await visit(peer);
  await page.locator("#search").fill("swarm");
  await page.locator(".hit").click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("swarm");
  await press(page, "x", "Backspace", "Delete", "ControlOrMeta+x", "ControlOrMeta+v");
  if (way === "Enter") {
    await press(page, "Space");
    await expect.poll(() => page.locator(".cm-scroller").evaluate((it) => it.scrollTop)).toBeGreaterThan(100);
    await press(page, "Enter");
  } else await page.locator(".cm-line").first().click();
  await press(page, "!");
  await peer.comesToShow(DOC, text.replace("swarm", "swarm!"));
});

test.each(["PageDown", "ArrowDown", "End"])("Space types nothing after %s has scrolled a search hit", async (key) => {
  const text = `Dense swarm${"\nNothing to report.".repeat(200)}`;
  const peer = await peerWith(text);
  const page = await visit(peer);
  await page.locator("#search").fill("Dense");
  await page.locator(".hit").click();
  await comesToSay(page, "To edit, click");
  await press(page, key, "Space", "ControlOrMeta+End", "Enter", "!");
  await peer.comesToShow(DOC, `${text}!`);
});

/** Apart, and then they meet. `keys` take out the number. */
async function bothTypeOver(keys: string[]) {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "120 Nm");
  await ship.comesToShow(DOC, "120 Nm");
  const pages = [await openDoc(station, DOC), await openDoc(ship, DOC)];
  link.isCut = true;
  await press(pages[0], "Home", ...keys, ..."135");
  await press(pages[1], "Home", ...keys, ..."140");
  await Promise.all([station.comesToShow(DOC, "135 Nm"), ship.comesToShow(DOC, "140 Nm")]);
  link.isCut = false;
  await expect.poll(() => station.text(DOC)).toHaveLength(9);
  for (const page of pages) {
    await page.locator(".cm-content [data-conflict]").first().waitFor();
    const wordings = async () =>
      (await page.locator(".conflict .wording").allTextContents()).map((it) => it.split(" ")[0]);
    await expect.poll(wordings).toEqual(expect.arrayContaining(["135", "140"]));
  }
  return { station, ship, link, pages };
}

test.each([
  ["select", ["Shift+ArrowRight", "Shift+ArrowRight", "Shift+ArrowRight"]],
  // Moving the cursor makes each key a step of its own in the history.
  ["delete key by key", Array(3).fill(["Delete", "End", "ControlOrMeta+Home"]).flat()],
])("two people %s the same number, type over it and undo, and it is back once", async (_name, keys) => {
  const { station, ship, pages } = await bothTypeOver(keys);
  for (const page of pages) {
    await comesToShow(page, await station.text(DOC));
    await press(page, ...Array(7).fill("ControlOrMeta+z"));
    await becomesSaved(page);
  }
  expect(await ship.text(DOC)).toBe("120 Nm");
  await station.comesToShow(DOC, "120 Nm");
});

test("it is back once, too, if their undos cross on the way", async () => {
  const { station, ship, link, pages } = await bothTypeOver(Array(3).fill("Shift+ArrowRight"));
  for (const page of pages) await comesToShow(page, await station.text(DOC));
  link.isCut = true;
  for (const page of pages) await press(page, ...Array(3).fill("ControlOrMeta+z"));
  for (const peer of [station, ship]) await expect.poll(() => peer.text(DOC)).toContain("120");
  link.isCut = false;
  for (const peer of [station, ship]) await peer.comesToShow(DOC, "120 Nm");
  for (const page of pages) await press(page, "End", "!");
  for (const peer of [station, ship]) await peer.comesToShow(DOC, "120 Nm!!");
});

test("undo puts back a letter beside its twin, and a word beside a colleague's other words", async () => {
  const peer = await peerWith("all ice");
  const page = await openDoc(peer, DOC);
  await press(page, "Backspace", "Backspace", "Backspace", "ArrowLeft", "Backspace");
  await peer.comesToShow(DOC, "al ");
  await peer.edit(DOC, [3, 0, " twice"]);
  await comesToShow(page, "al  twice");
  await press(page, ...Array(4).fill("ControlOrMeta+z"));
  await peer.comesToShow(DOC, "all ice twice");
});

test("undo leaves a colleague's correction of one's own as it is, and says so", async () => {
  const peer = await peerWith("45 psi");
  const page = await openDoc(peer, DOC);
  await press(page, "Home", "Shift+ArrowRight", "Shift+ArrowRight", ..."55");
  await peer.comesToShow(DOC, "55 psi");
  await peer.edit(DOC, [0, 2, "60"]);
  await comesToShow(page, "60 psi");
  await press(page, ...Array(2).fill("ControlOrMeta+z"));
  expect(await shown(page)).toBe("60 psi");
  await comesToSay(page, "A colleague has changed that text since");
  await becomesSaved(page);
  await press(page, "End", "!");
  await peer.comesToShow(DOC, "60 psi!");
  expect(await page.getByText("A colleague has changed").count()).toBe(0);
});

test("undo and redo leave a number alone that a colleague has made longer", async () => {
  const peer = await peerWith("45 psi");
  const page = await openDoc(peer, DOC);
  await press(page, "Home", "Shift+ArrowRight", "Shift+ArrowRight", ..."55");
  await peer.comesToShow(DOC, "55 psi");
  await peer.edit(DOC, [2, 0, "00"]);
  await comesToShow(page, "5500 psi");
  for (const key of ["z", "z", "Shift+Z", "Shift+Z"]) {
    await press(page, `ControlOrMeta+${key}`);
    expect(await shown(page)).toBe("5500 psi");
  }
  await press(page, "End", "!");
  await peer.comesToShow(DOC, "5500 psi!");
});

test.each([
  ["in a script without spaces", "还有", "五", "十"],
  ["of over 40 characters", "7".repeat(50), "5", "0"],
])("undo leaves a word alone that a colleague has made longer, also one %s", async (_, text, mine, theirs) => {
  const peer = await peerWith(text);
  const page = await openDoc(peer, DOC);
  await page.keyboard.insertText(mine);
  await peer.comesToShow(DOC, text + mine);
  await peer.edit(DOC, [text.length + 1, 0, theirs]);
  await comesToShow(page, text + mine + theirs);
  await press(page, "ControlOrMeta+z");
  await comesToSay(page, "A colleague has changed that text since");
  expect(await shown(page)).toBe(text + mine + theirs);
});

test("undo takes back a sentence that a colleague's has run into", async () => {
  const peer = await peerWith("Day 1. ");
  const page = await openDoc(peer, DOC);
  await page.keyboard.insertText("Plane lands at noon");
  await peer.comesToShow(DOC, "Day 1. Plane lands at noon");
  await peer.edit(DOC, [26, 0, "Boat is in the water"]);
  await comesToShow(page, "Day 1. Plane lands at noonBoat is in the water");
  await press(page, "ControlOrMeta+z");
  await peer.comesToShow(DOC, "Day 1. Boat is in the water");
});

test("Find's “Select all” selects every match", async () => {
  const peer = await peerWith("ice, ice and more ice");
  const page = await openDoc(peer, DOC);
  await press(page, "ControlOrMeta+f");
  await page.locator("input[name=search]").pressSequentially("ice");
  await page.getByRole("button", { name: "Select all" }).click();
  await peer.edit(DOC, [5, 3, "fog"]);
  await comesToShow(page, "ice, fog and more ice");
  await page.keyboard.type("snow");
  await peer.comesToShow(DOC, "snow, snowfog and more snow");
});

test("the buttons leave the cursor in the text, and a double click makes one entry", async () => {
  const peer = await peerWith("");
  const page = await openDoc(peer, DOC);
  await page.getByRole("button", { name: "New entry" }).dblclick();
  await page.getByRole("button", { name: "Authors" }).click();
  await page.keyboard.type("All well.");
  await expect.poll(() => peer.text(DOC)).toMatch(/^## [^#]*All well\./);
});

test("a phone has Find and Undo, and boxes that a thumb can hit", async () => {
  const text = `- [ ] https://example.org/${"tides".repeat(30)}`;
  const peer = await peerWith(text);
  const page = await openDoc(peer, DOC, await newProfile({ viewport: PHONE.viewport }));
  await press(page, "!");
  await peer.comesToShow(DOC, `${text}!`);
  await page.getByRole("button", { name: "Undo" }).click();
  await peer.comesToShow(DOC, text);
  await page.getByRole("button", { name: "Find" }).click();
  await page.locator("input[name=search]:focus").waitFor();
  await page.getByRole("button", { name: "Preview" }).click();
  expect((await page.locator(".preview input").boundingBox())!.width).toBeGreaterThanOrEqual(24);
  await isUsable(page);
});

test.each([
  ["a number", 3, "120120"],
  ["a digit", 1, "1120"],
  ["the last line", 7, "120 Nm\n120 Nm\n"],
])(
  "two people in contact delete %s and undo that at one moment, and it is a conflict",
  async (_name, length, doubled) => {
    const { station, ship, link } = await stationAndShip();
    await station.create(DOC, "Torque\n120 Nm\n");
    await expect.poll(async () => (await station.status()).reach).toBe("everyone");
    const pages = [await openDoc(station, DOC), await openDoc(ship, DOC)];
    for (const page of pages) await press(page, "ArrowUp", ...Array(length).fill("Shift+ArrowRight"));
    // Too briefly for either to notice.
    link.isCut = true;
    for (const [key, text] of [
      ["Delete", "120 Nm\n".slice(length)],
      ["ControlOrMeta+z", "120 Nm\n"],
    ]) {
      await Promise.all(pages.map((page) => press(page, key)));
      await Promise.all([station, ship].map((peer) => peer.comesToShow(DOC, `Torque\n${text}`)));
    }
    link.isCut = false;
    for (const page of pages) expect(await page.locator(".merged .wording mark").textContent()).toBe(doubled);
    await pages[0].getByRole("button", { name: "Use this" }).first().click();
    await pages[0].getByRole("button", { name: "Apply" }).click();
    for (const page of pages) await comesToShow(page, "Torque\n120 Nm\n");
  },
);

test("Ctrl E works with Caps Lock on", async () => {
  const page = await openDoc(await peerWith("Calm."), DOC);
  await page.locator("body").dispatchEvent("keydown", { key: "E", ctrlKey: true, metaKey: true });
  await page.locator(".preview").getByText("Calm.").waitFor();
});

test.each(["Control+d", "Control+Shift+L", "Control+u", "Escape"])("nor after %s on a search hit", async (key) => {
  const text = "Do not open valve 3.\nClose valve 4.";
  const peer = await peerWith(text);
  const page = await visit(peer);
  await page.locator("#search").fill("valve");
  await page.locator(".hit").first().click();
  await comesToSay(page, "To edit, click");
  await press(page, key, "Space", "ControlOrMeta+End", "Enter", "!");
  await peer.comesToShow(DOC, `${text}!`);
});

test("an Enter that begins editing does not go on to split the line, and one that is held in the text repeats", async () => {
  const peer = await peerWith("Close valve 4.");
  const page = await visit(peer);
  await page.locator("#search").fill("valve");
  await page.locator(".hit").click();
  await comesToSay(page, "To edit, click");
  for (const key of ["1", "2"]) {
    for (let repeats = 0; repeats < 3; repeats++) await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
    await press(page, key);
  }
  await peer.comesToShow(DOC, "Close valve1\n\n\n2 4.");
});

// Firefox's driver sends only single clicks.
testInChromium("the second half of a double click on a search hit selects nothing in the text", async () => {
  const text = `Dense swarm${"\nNothing to report, and nothing in sight on either side of the ship.".repeat(40)}`;
  const peer = await peerWith(text);
  const page = await visit(peer);
  await page.locator("#search").fill("swarm");
  await page.locator(".hit").click();
  await comesToSay(page, "To edit, click");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await press(page, "Space", "ControlOrMeta+End", "Enter", "!");
  await peer.comesToShow(DOC, `${text}!`);
});
