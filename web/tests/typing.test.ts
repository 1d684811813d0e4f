import { expect, test } from "vitest";
import type { Patch } from "../src/peer/types";
import {
  becomesSaved,
  comesToSay,
  comesToShow,
  IS_FIREFOX,
  newProfile,
  openDoc,
  shown,
  testInChromium,
} from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "logs/ice 🧊.md";

test("two people type at the same place at once, and each sentence stays whole", async () => {
  const { station, ship } = await stationAndShip();
  await station.create(DOC, "🐧 Log: ");
  await ship.comesToShow(DOC, "🐧 Log: ");
  const pages = [await openDoc(station, DOC), await openDoc(ship, DOC)];
  const sentences = ["Wind NW 40 kn and rising, drift 🌬 to the east. ", "Leads open to the south; café is served. "];
  await Promise.all(pages.map((page, index) => page.keyboard.type(sentences[index], { delay: 25 })));

  const orders = [sentences.join(""), sentences.toReversed().join("")].map((text) => `🐧 Log: ${text}`);
  await expect.poll(() => station.text(DOC)).toBeOneOf(orders);
  const text = await station.text(DOC);
  await ship.comesToShow(DOC, text);
  for (const page of pages) await comesToShow(page, text);

  await pages[0].getByRole("button", { name: "Authors" }).click();
  const writtenBy = async (name: string) =>
    (await pages[0].locator(`.cm-line [title=${name}]`).allTextContents()).join("");
  await expect.poll(() => writtenBy("bo")).toBe(sentences[1]);
  await pages[1].keyboard.type("More.");
  await expect.poll(() => writtenBy("bo")).toBe(`${sentences[1]}More.`);
  expect(await writtenBy("ada")).toBe(`🐧 Log: ${sentences[0]}`);
});

test("two tabs type at once, among a script's edits", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "|");
  const profile = await newProfile();
  const [first, second] = [await openDoc(peer, DOC, profile), await openDoc(peer, DOC, profile)];
  const script = async () => {
    for (let count = 0; count < 60; count++) await peer.edit(DOC, [0, 0, "🐳"]);
  };
  const [letters, digits] = ["abcdefghijklmnopqrstuvwxyz".repeat(3), "0123456789".repeat(8)];
  await Promise.all([first.keyboard.type(letters), second.keyboard.type(digits), script()]);

  const orders = [letters + digits, digits + letters].map((text) => `${"🐳".repeat(60)}|${text}`);
  await expect.poll(() => peer.text(DOC)).toBeOneOf(orders);
  for (const page of [first, second]) await comesToShow(page, await peer.text(DOC));
});

test("a ship writes offline, is told so calmly, and merges when its link is back", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "Morning.\n");
  await ship.comesToShow(DOC, "Morning.\n");
  const page = await openDoc(ship, DOC);
  link.isCut = true;
  await page.keyboard.type("Fog at noon.");
  await station.edit(DOC, [0, 0, "Dawn.\n"]);
  await ship.comesToShow(DOC, "Morning.\nFog at noon.\n");
  await comesToSay(page, "Offline");
  await comesToSay(page, "May be out of date");
  await expect.poll(() => page.locator(".save-state").textContent()).toBe("Saved on this laptop");
  expect(await page.locator("dialog").count()).toBe(0);

  link.isCut = false;
  await comesToShow(page, "Dawn.\nMorning.\nFog at noon.\n");
  await page.keyboard.type(" Clear.");
  await station.comesToShow(DOC, "Dawn.\nMorning.\nFog at noon. Clear.\n");
  await comesToSay(page, "Held by everyone");
  await page.getByText("May be out of date").waitFor({ state: "detached" });
});

test("undo takes back only one's own edits, also after cleanup", async () => {
  const { station, ship } = await stationAndShip();
  await station.create(DOC, "Ice 2 m thick");
  await ship.comesToShow(DOC, "Ice 2 m thick");
  const page = await openDoc(ship, DOC);
  await page.keyboard.insertText(" and old");
  await page.keyboard.press("Home");
  for (const _ of "Ice ") await page.keyboard.press("Shift+ArrowRight");
  await page.keyboard.press("Delete");
  await station.comesToShow(DOC, "2 m thick and old");
  await station.edit(DOC, [14, 0, "VERY "]);
  await comesToShow(page, "2 m thick and VERY old");
  for (const peer of [station, ship]) await expect.poll(async () => (await peer.status()).markers).toBe(0);

  await page.keyboard.press("ControlOrMeta+z");
  await station.comesToShow(DOC, "Ice 2 m thick and VERY old");
  await page.keyboard.press("ControlOrMeta+z");
  await station.comesToShow(DOC, "Ice 2 m thickVERY ");
  await page.keyboard.press("ControlOrMeta+z");
  await page.keyboard.press("ControlOrMeta+Shift+Z");
  await station.comesToShow(DOC, "Ice 2 m thick and VERY old");
});

test("emoji, combining marks and CRLF survive editing", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "one 👩‍🔬\r\ntwo e\u0301\r\nthree\r\nfour");
  const page = await openDoc(peer, DOC);
  const keys = async (...keys: string[]) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  await keys("Home", "Backspace", "ControlOrMeta+Home", "End", "End", "!", "Enter", "x", "ArrowRight", ">");
  await peer.comesToShow(DOC, "one 👩‍🔬!\r\nx\r\n>two e\u0301\r\nthreefour");
  await keys("End", "Delete", "Home", "ArrowLeft", "y");
  const text = "one 👩‍🔬!\r\nxy\r\n>two e\u0301threefour";
  await peer.comesToShow(DOC, text);

  // Firefox saves the file, but does not tell the test.
  if (IS_FIREFOX) return;
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).click();
  expect(Buffer.concat(await (await (await download).createReadStream()).toArray()).toString()).toBe(text);
});

testInChromium("an input method's composition survives edits to the same line", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "ice: ");
  const page = await openDoc(peer, DOC);
  const inputMethod = await page.context().newCDPSession(page);
  for (const [index, text] of ["k", "こ", "こお", "こおり"].entries()) {
    await inputMethod.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
    await peer.edit(DOC, [0, 0, `${index}`]);
    await expect.poll(() => shown(page)).toMatch(new RegExp(`^${index}`));
  }
  await inputMethod.send("Input.insertText", { text: "氷" });
  await page.keyboard.type("!");
  await becomesSaved(page);
  await peer.comesToShow(DOC, "3210ice: 氷!");
  await comesToShow(page, "3210ice: 氷!");
});

test("a carriage return is drawn unless it is part of a line end", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "12\r5\r\n7\r\r\n8\r");
  await comesToShow(await openDoc(peer, DOC), "12CR5\n7CR\n8CR");
});

testInChromium("printing gives the whole document, as text and as a preview", async () => {
  const peer = await lonePeer();
  const text = Array.from({ length: 600 }, (_, line) => `Reading ${line}`).join("\n\n");
  await peer.create(DOC, text);
  const page = await openDoc(peer, DOC);
  const sheets = async () => (await page.pdf()).toString("latin1").match(/\/Type \/Page\b/g)!.length;
  expect(await sheets()).toBeGreaterThan(15);
  await page.emulateMedia({ media: "print" });
  await expect.poll(() => page.locator("main").innerText()).toContain(text);
  await page.emulateMedia({ media: null });
  await page.getByRole("button", { name: "Preview" }).click();
  await page.locator(".preview").getByText("Reading 599").waitFor();
  expect(await sheets()).toBeGreaterThan(15);
});

/**
 * Someone is composing at the end of `text`, or has opened its `lastWord` again, and a colleague's edit has reached the
 * page. Its clock stands still.
 */
async function interrupted(text: string, patch: Patch, lastWord = "") {
  const peer = await lonePeer();
  await peer.create(DOC, text);
  const profile = await newProfile();
  await profile.addInitScript(() => {
    performance.now = () => 0;
    addEventListener("compositionstart", () => (document.body.dataset.composing = ""));
    const listen = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage")!.set!;
    Object.defineProperty(WebSocket.prototype, "onmessage", {
      set(this: WebSocket, listener) {
        listen.call(this, listener);
        this.addEventListener("message", ({ data }) => data.includes("¶") && (document.body.dataset.heard = ""));
      },
    });
  });
  const page = await openDoc(peer, DOC, profile);
  const inputMethod = await profile.newCDPSession(page);
  const compose = (text: string, replaced = {}) =>
    inputMethod.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
      ...replaced,
    });
  if (lastWord)
    await compose(lastWord, { replacementStart: text.length - lastWord.length, replacementEnd: text.length });
  else await compose("こお");
  await page.locator("body[data-composing]").waitFor();
  await peer.comesToShow(DOC, lastWord ? text : `${text}こお${text.endsWith("\n") ? "\n" : ""}`);
  await peer.edit(DOC, patch);
  await page.locator("body[data-heard]").waitFor();
  return { peer, page, compose, finish: (text: string) => inputMethod.send("Input.insertText", { text }) };
}

testInChromium.each<[string, Patch, string]>([
  ["ice: ", [2, 0, "¶\n"], "ic¶\ne: 氷!"],
  ["ice: ", [5, 0, "¶"], "ice: ¶氷!"],
  ["ice: ", [7, 0, "¶"], "ice: 氷!¶"],
  ["ice: ", [0, 5, "¶"], "¶氷!"],
  ["ice:\n", [5, 0, "¶"], "ice:\n¶氷!\n"],
  ["ice:\n", [4, 1, "¶"], "ice:¶氷!\n"],
  ["ice:\n", [2, 0, "¶\n"], "ic¶\ne:\n氷!\n"],
])("a composition is replaced by its result, though a colleague has written beside it: %j, %j", async (...story) => {
  const [text, patch, merged] = story;
  const { peer, page, compose, finish } = await interrupted(text, patch);
  await compose("こおり");
  await expect.poll(() => peer.text(DOC)).toContain("り");
  await finish("氷");
  await page.keyboard.type("!");
  await expect.poll(() => peer.text(DOC)).toContain("!");
  expect(await peer.text(DOC)).toBe(merged);
  await comesToShow(page, merged);
});

testInChromium.each<[string, Patch, string, string]>([
  ["ice: ", [2, 0, "¶\n"], "", "ic¶\ne: 氷"],
  ["the ice", [2, 0, "¶\n"], "ice", "th¶\ne 氷"],
  ["ice", [0, 0, "¶"], "ice", "¶氷"],
])("so is one that ends at once, even a word that was only opened again: %j, %j", async (text, patch, word, merged) => {
  const { peer, page, finish } = await interrupted(text, patch, word);
  await finish("氷");
  await expect.poll(() => peer.text(DOC)).toContain("氷");
  expect(await peer.text(DOC)).toBe(merged);
  await comesToShow(page, merged);
});

testInChromium(
  "an edit that waits for a composition is warned of, and shown once that has rested for long",
  async () => {
    const { peer, page } = await interrupted("ice: ", [2, 0, "¶\n"]);
    await comesToSay(page, "May be out of date");
    await page.evaluate(() => void (performance.now = () => 60_000));
    await comesToShow(page, "ic¶\ne: こお");
    await page.getByText("May be out of date").waitFor({ state: "detached" });
    await page.keyboard.type("!");
    await peer.comesToShow(DOC, "ic¶\ne: こお!");
  },
);

test.each([
  ["all", 4, 11, "PlantenSail at duskEnd"],
  ["the end", 7, 8, "Plan\ntenSail at duskEnd"],
  ["the start", 4, 3, "PlanSail at duskten\nEnd"],
])("a selection does not take in the text that replaces %s of it", async (_name, at, count, wanted) => {
  const peer = await lonePeer();
  await peer.create("plan.md", "Plan\nLeave now\nEnd");
  const page = await openDoc(peer, "plan.md");
  for (const key of ["ControlOrMeta+Home", "ArrowDown", "Shift+End"]) await page.keyboard.press(key);
  // With so many patches, the page reads the text again.
  const dots = Array.from({ length: 210 }, (): Patch => [0, 0, "."]);
  await peer.edit("plan.md", [at, count, "Sail at dusk"], ...dots);
  await comesToSay(page, "Sail at dusk");
  await page.keyboard.type("ten");
  await peer.comesToShow("plan.md", ".".repeat(210) + wanted);
});

test("a new entry leaves a line for the one above it, if that is still empty", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "Day 1.");
  const [first, second] = [await openDoc(peer, "log.md"), await openDoc(peer, "log.md")];
  await first.keyboard.press("F2");
  await comesToSay(second, /## .*UTC/);
  await second.keyboard.press("F2");
  await second.keyboard.type("Generator is off");
  await comesToSay(first, "Generator is off");
  await first.keyboard.type("Wind rising");
  await expect.poll(() => peer.text("log.md")).toMatch(/\n\nWind rising\n\n## .*\n\nGenerator is off\n$/);
});

test("nor does it begin where a colleague has begun a new paragraph", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "Day 1.\n\n");
  const [first, second] = [await openDoc(peer, "log.md"), await openDoc(peer, "log.md")];
  await second.keyboard.press("F2");
  await comesToSay(first, /## .*UTC/);
  await first.keyboard.type("Wind rising");
  await expect.poll(() => peer.text("log.md")).toMatch(/\n\nWind rising\n## /);
});

test("saving goes on after the text around a selection has been replaced", async () => {
  const peer = await lonePeer();
  await peer.create("plan.md", "At 1200");
  const page = await openDoc(peer, "plan.md");
  for (const key of ["ArrowLeft", "Shift+ArrowLeft", "ControlOrMeta+f"]) await page.keyboard.press(key);
  await page.locator("input[name=search]").clear();
  await page.locator("input[name=search]").pressSequentially("1200");
  await page.locator("input[name=replace]").pressSequentially("1430");
  await page.getByRole("button", { name: "Replace all" }).click();
  await peer.comesToShow("plan.md", "At 1430");
  await peer.edit("plan.md", ...Array.from({ length: 210 }, (): Patch => [0, 0, "."]));
  await comesToSay(page, ".At 1430");
  await page.locator(".cm-content").press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await peer.comesToShow("plan.md", `${".".repeat(210)}At 1430!`);
});

test.each([
  ["all", 4, 11],
  ["the end", 7, 7],
])("an undo does not select the text that has replaced %s of an old selection", async (_name, at, count) => {
  const peer = await lonePeer();
  await peer.create("plan.md", "Plan\nLeave now\nEnd");
  const page = await openDoc(peer, "plan.md");
  for (const key of ["ControlOrMeta+Home", "ArrowDown", "Shift+End", "F2"]) await page.keyboard.press(key);
  await expect.poll(() => peer.text("plan.md")).toContain("UTC");
  await peer.edit("plan.md", [at, count, "Sail at dusk"]);
  await comesToSay(page, "Sail at dusk");
  await page.keyboard.press("ControlOrMeta+z");
  await page.keyboard.type("ten");
  await expect.poll(() => peer.text("plan.md")).toContain("ten");
  expect(await peer.text("plan.md")).toContain("Sail at dusk");
});
