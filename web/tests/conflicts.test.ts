import { expect, test } from "vitest";
import type { Conflict } from "../src/peer/types";
import { docLink, previewLink } from "../src/route";
import {
  comesToSay,
  comesToShow,
  isUsable,
  newProfile,
  openDoc,
  PHONE,
  testInChromium,
  visit,
} from "./support/browser";
import { type Peer, stationAndShip } from "./support/fleet";

const DOC = "manuals/pump.md";
const manual = (psi: string, litres: string) => `# Pump 🐧\n\nSet ${psi} psi.\n\n- Add ${litres} litres.\n`;

async function wordings(peer: Peer): Promise<string[][]> {
  const conflicts = await peer.ask<Conflict[]>("GET", "/conflicts");
  return conflicts.map(({ sides }) => sides.map(({ author, text }) => `${author} ${text}`).sort());
}

async function withManual() {
  const fleet = await stationAndShip();
  await fleet.station.create(DOC, manual("45", "12"));
  await expect.poll(async () => (await fleet.station.status()).reach).toBe("everyone");
  return fleet;
}

async function correctedApart() {
  const { station, ship, link } = await withManual();
  link.isCut = true;
  await ship.edit(DOC, [30, 1, "<b>4"], [14, 1, "5"]);
  await station.edit(DOC, [30, 1, "6"], [15, 1, "8"]);
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  link.isCut = false;
  const expected = [
    ["ada 48", "bo 55"],
    ["ada 16", "bo 1<b>4"],
  ];
  for (const peer of [station, ship]) await expect.poll(() => wordings(peer)).toEqual(expected);
  return { station, ship };
}

test("a conflict shows in the list and the editor, and a click or an edit settles it for everyone", async () => {
  const { station, ship } = await correctedApart();
  const page = await visit(station);
  await page.getByRole("link", { name: /pump\.md.*2 conflicts/ }).click();
  await expect.poll(() => page.locator('.editor [data-conflict="1"]').allTextContents()).toEqual(["58"]);
  await isUsable(page);

  await page.locator('.editor [data-conflict="2"]').first().click();
  await comesToSay(page, "Conflict 2 of 2");
  await page.getByRole("button", { name: "Edit the passage" }).click();
  await page.getByLabel("How it should read").fill("15");
  await page.getByRole("button", { name: "Save" }).click();
  await comesToShow(page, manual("58", "15"));
  await page.getByRole("button", { name: "line 3" }).waitFor();
  await page.getByRole("button", { name: "Use this wording, bo’s" }).click();
  await page.getByRole("button", { name: "Apply" }).click();
  await ship.comesToShow(DOC, manual("55", "15"));
  await page.locator(".conflict-panel, [data-conflict]").first().waitFor({ state: "detached" });
  await expect.poll(() => wordings(ship)).toEqual([]);
});

test("all conflicts have a page, which fits a phone in the dark", async () => {
  const { station, ship } = await correctedApart();
  const page = await visit(ship, "#/", await newProfile({ ...PHONE, colorScheme: "dark" }));
  await page.getByRole("link", { name: "See the conflicts" }).click();
  await comesToSay(page, "1<b>4");
  await isUsable(page);
  const garbled = await station.text(DOC);
  await page.getByRole("button", { name: "Use this wording, ada’s" }).last().dblclick();
  await page.getByRole("button", { name: "Apply" }).click();
  await expect.poll(() => page.locator(".conflict").count()).toBe(1);
  await page.getByRole("button", { name: "Keep it as it reads" }).click();
  await comesToSay(page, "No conflicts");
  await station.comesToShow(DOC, manual("58", "16"));
  await page.getByRole("button", { name: "Undo" }).click();
  await expect.poll(() => page.locator(".conflict").count()).toBe(1);
  await page.keyboard.press("ControlOrMeta+z");
  await station.comesToShow(DOC, garbled);
});

testInChromium("the preview and paper mark each conflict, and paper has the wordings", async () => {
  const { station } = await correctedApart();
  const page = await visit(station, previewLink(DOC));
  expect(await page.locator('.preview [data-conflict="1"]').textContent()).toBe("Set 58 psi.");
  await isUsable(page);
  await page.getByRole("button", { name: "Preview" }).click();
  await page.emulateMedia({ media: "print" });
  await expect.poll(() => page.locator(".printed").textContent()).toContain("Set [Conflict 1: 58] psi.");
  expect(await page.locator(".conflicts-on-paper:visible").textContent()).toMatch(/reads “58”.*bo had “55”/);
});

test("typing that waited for its peer, in a word that another has changed meanwhile, is a conflict", async () => {
  const { station, ship } = await withManual();
  const page = await openDoc(ship, DOC);
  await ship.kill("SIGTERM");
  await page.getByText("Set 45 psi.").click();
  for (const key of ["Home", ...Array(4).fill("ArrowRight"), "Delete", "5"]) await page.keyboard.press(key);
  await comesToShow(page, manual("55", "12"));
  await page.close();
  await station.edit(DOC, [15, 1, "8"]);
  await ship.start();
  await ship.comesToShow(DOC, manual("48", "12"));
  await openDoc(ship, DOC, page.context());
  await expect.poll(() => wordings(station)).toEqual([["ada 48", "bo 55"]]);
});

test("a link opens the conflict that it stands over, which is shown in its line", async () => {
  const page = await visit((await correctedApart()).station, "#/conflicts");
  await comesToSay(page, "Set 58 psi.");
  await page.getByRole("link", { name: DOC }).last().click();
  expect(await page.locator(".conflict-panel h2").textContent()).toBe("Conflict 2 of 2");
});

test.each(["#/conflicts", docLink(DOC)])(
  "at %s, a click does not settle the next conflict when a colleague was quicker",
  async (link) => {
    const { station } = await correctedApart();
    const page = await visit(station, link);
    await page.getByRole("button", { name: "Use this" }).first().hover();
    const { x, y } = (await page.getByRole("button", { name: "Use this" }).first().boundingBox())!;
    // In the page, so that no delay comes between the change and the look.
    const hit = page.waitForFunction(
      ([x, y]) =>
        !document.querySelector(".merged")!.textContent.includes("psi") && document.elementFromPoint(x, y)!.tagName,
      [x + 9, y + 9],
    );
    const [first] = await station.ask<Conflict[]>("GET", "/conflicts");
    await station.ask("POST", `/conflicts/${first.id}/settle`, { text: "48" });
    expect(await (await hit).jsonValue()).not.toBe("BUTTON");
  },
);

test("a side is its author's last wording, and not one that they have undone", async () => {
  const { station, ship, link } = await withManual();
  const page = await openDoc(station, DOC);
  link.isCut = true;
  await ship.edit(DOC, [14, 1, "5"]);
  const { checkpoint } = await station.status();
  await page.getByText("Set 45 psi.").click();
  for (const key of ["Home", ...Array(5).fill("ArrowRight"), "Delete"]) await page.keyboard.press(key);
  await expect.poll(async () => (await station.status()).checkpoint).toBeGreaterThan(checkpoint);
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  await page.keyboard.press("ControlOrMeta+z");
  await station.comesToShow(DOC, manual("45", "12"));
  // Once the station has answered this second conflict, it has looked at the first too.
  await ship.edit(DOC, [30, 1, "4"]);
  const { checkpoint: later } = await station.status();
  await station.edit(DOC, [30, 1, "6"]);
  await expect.poll(async () => (await station.status()).checkpoint).toBeGreaterThan(later);
  link.isCut = false;
  await expect.poll(async () => (await wordings(ship))[1]).toEqual(["ada 16", "bo 14"]);
  expect((await wordings(ship))[0]).toEqual(["ada 45", "bo 55"]);
});

test.each(["ada", "bo"])(
  "undo takes back a settlement with the wording of %s, and redo makes it again",
  async (author) => {
    const { station, ship, link } = await withManual();
    const page = await openDoc(station, DOC);
    link.isCut = true;
    await page.getByText("Set 45 psi.").click();
    for (const key of ["Home", ...Array(4).fill("ArrowRight"), "Delete", "5"]) await page.keyboard.press(key);
    await ship.edit(DOC, [15, 1, "8"]);
    await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
    link.isCut = false;
    await expect.poll(() => wordings(station)).toEqual([["ada 55", "bo 48"]]);
    await page.getByRole("button", { name: `Use this wording, ${author}’s` }).click();
    await page.getByRole("button", { name: "Apply" }).click();
    const settled = manual(author === "ada" ? "55" : "48", "12");
    await comesToShow(page, settled);
    await page.locator(".conflict-panel").waitFor({ state: "detached" });
    await page.keyboard.press("ControlOrMeta+z");
    await ship.comesToShow(DOC, manual("58", "12"));
    await expect.poll(() => wordings(ship)).toEqual([["ada 55", "bo 48"]]);
    await page.keyboard.press("ControlOrMeta+Shift+Z");
    await comesToShow(page, settled);
    await expect.poll(() => wordings(ship)).toEqual([]);
    // The step before it typed a digit that is no longer there.
    await page.keyboard.press("ControlOrMeta+z");
    await comesToShow(page, manual("58", "12"));
    for (const key of ["ControlOrMeta+z", "ControlOrMeta+End", "!"]) await page.keyboard.press(key);
    await ship.comesToShow(DOC, `${manual("58", "12")}!\n`);
  },
);

test("a wording that is being typed outlasts other conflicts, a colleague's key and their settlement", async () => {
  const { station } = await correctedApart();
  const page = await openDoc(station, DOC);
  const box = page.getByLabel("How it should read");
  await page.getByRole("button", { name: "Edit the passage" }).click();
  await box.fill("52");
  for (const name of ["Next", "Previous"]) await page.getByRole("button", { name }).click();
  await box.press("End");
  await station.edit(DOC, [15, 0, "0"]);
  await comesToSay(page, "The passage has changed since you began");
  await page.keyboard.type(" (checked)\n");
  expect(await box.inputValue()).toBe("52 (checked)");
  await isUsable(page);
  for (const _ of [1, 2]) {
    const [{ id }] = await station.ask<Conflict[]>("GET", "/conflicts");
    await station.ask("POST", `/conflicts/${id}/settle`, {});
  }
  await page.locator(".conflict-panel").waitFor({ state: "detached" });
  expect(await page.locator(".unused-wording q").textContent()).toBe("52 (checked)");
  expect(await station.text(DOC)).toContain("Set 508 psi.");
  await isUsable(page);
});

test("in the box for a wording, typing replaces the old text, Escape cancels and Enter saves", async () => {
  const { station } = await correctedApart();
  const page = await openDoc(station, DOC);
  const before = await station.text(DOC);
  for (const [text, key] of [
    ["99", "Escape"],
    ["52", "Enter"],
  ]) {
    await page.getByRole("button", { name: "Edit the passage" }).click();
    await page.locator("textarea:focus").waitFor();
    await page.keyboard.type(text);
    await page.keyboard.press(key);
    await page.locator(".cm-content:focus").waitFor();
  }
  await station.comesToShow(DOC, before.replace("58", "52"));
});

test("on a small phone, the conflicts leave room for a linked passage, and for the text under Find", async () => {
  const { station } = await correctedApart();
  const lines = "Nothing to report.\n".repeat(60);
  await station.edit(DOC, [0, 0, `${lines}Dense swarm\n${lines}`]);
  const page = await visit(station, "#/", await newProfile({ ...PHONE, viewport: { width: 320, height: 568 } }));
  const room = (selector: string) => page.locator(selector).evaluate((it) => it.getBoundingClientRect().toJSON());
  // The panel comes after the scroll.
  await page.route("**/v1/conflicts?*", (route) =>
    page
      .locator(".hint")
      .waitFor()
      .then(() => route.continue()),
  );
  await page.locator("#search").fill("swarm");
  await page.locator(".hit").click();
  await page.locator(".conflict-panel").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  const isInView = async () => {
    const [line, scroller] = [await room(".cm-line:has-text('swarm')"), await room(".cm-scroller")];
    return line.top >= scroller.top && line.bottom <= scroller.bottom;
  };
  await expect.poll(isInView).toBe(true);
  await page.getByRole("button", { name: "Find" }).click();
  await expect.poll(async () => (await room(".cm-scroller")).height).toBeGreaterThan(90);
});

test("on a small phone, a notice and a conflict leave room for the text", async () => {
  const { station } = await correctedApart();
  await station.command("pause");
  const page = await openDoc(station, DOC, await newProfile({ ...PHONE, viewport: { width: 320, height: 568 } }));
  await comesToSay(page, "The link is paused");
  await page.locator(".conflict-panel").waitFor();
  const [text, main] = [
    (await page.locator(".cm-scroller").boundingBox())!,
    (await page.locator("main").boundingBox())!,
  ];
  expect(Math.min(text.height, main.y + main.height - text.y)).toBeGreaterThan(60);
});
