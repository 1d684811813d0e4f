import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { previewLink } from "../src/route";
import { comesToSay, isUsable, newProfile, testInChromium, visit } from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "plans/cargo.md";
const FILLER = "Nothing to report.\n\n".repeat(60);

const box = (page: Page, name: string) => page.getByRole("checkbox", { name });

function isOnScreen(page: Page, name: string) {
  const heading = page.getByRole("heading", { name, exact: true });
  return expect.poll(() => heading.evaluate((it) => it.getBoundingClientRect()).then(({ y }) => y > 0 && y < 720));
}

test("links lead to other documents and to headings, and Back returns", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "See [the service](<../manuals/groupe électrogène.md#révision>) and [this](none.md).");
  await peer.create("manuals/groupe électrogène.md", `# Search\n\n${FILLER}## Révision\n\n[Top](#search)\n\n${FILLER}`);
  const page = await visit(peer, previewLink(DOC));
  await page.getByRole("link", { name: "the service" }).click();
  await isOnScreen(page, "Révision").toBe(true);
  await page.reload();
  await isOnScreen(page, "Révision").toBe(true);
  for (const _ of ["to a new address", "to the same one"]) {
    await page.getByRole("link", { name: "Top" }).click();
    await isOnScreen(page, "Search").toBe(true);
  }
  await isUsable(page);
  await page.goBack();
  await page.goBack();
  await page.getByRole("link", { name: "this" }).click();
  await comesToSay(page, "No such document");
});

test("a checkbox edits the text, by mouse and by keyboard, and undo takes that back", async () => {
  const peer = await lonePeer();
  const text = (fuel: string, mail: string) => `🐧\r\n\r\n- [${fuel}] Fuel\r\n  - [${mail}] Mail\r\n`;
  await peer.create(DOC, text(" ", "x"));
  const page = await visit(peer, previewLink(DOC));
  await box(page, "Fuel").click();
  await peer.comesToShow(DOC, text("x", "x"));
  await isUsable(page);
  for (const key of ["Tab", "Space"]) await page.keyboard.press(key);
  await peer.comesToShow(DOC, text("x", " "));
  await page.keyboard.press("ControlOrMeta+e");
  await page.locator(".cm-content:focus").press("ControlOrMeta+z");
  await peer.comesToShow(DOC, text("x", "x"));
});

test("a click ticks the box that the user saw, though the text has changed under it", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "- [ ] Fuel\n- [ ] Mail\n");
  const page = await visit(peer, previewLink(DOC));
  async function clickDuring(name: string, edit: Parameters<typeof peer.edit>[1]) {
    await box(page, name).hover();
    await page.mouse.down();
    await peer.edit(DOC, edit);
    // The hidden editor has the text as soon as the page does.
    const inEditor = async () => (await page.locator(".cm-line").allTextContents()).join("\n");
    await expect.poll(inEditor).toBe(await peer.text(DOC));
    await page.mouse.up();
  }
  await clickDuring("Mail", [0, 0, "- [ ] Food\n"]);
  await peer.comesToShow(DOC, "- [ ] Food\n- [ ] Fuel\n- [x] Mail\n");
  await clickDuring("Food", [0, 11, ""]);
  await box(page, "Food").waitFor({ state: "detached" });
  await box(page, "Mail").click();
  await peer.comesToShow(DOC, "- [ ] Fuel\n- [ ] Mail\n");
});

test("a box that two sites ticked while apart is still a ticked box", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "- [ ] Fuel");
  await ship.comesToShow(DOC, "- [ ] Fuel");
  link.isCut = true;
  const page = await visit(ship, previewLink(DOC));
  await box(page, "Fuel").click();
  await ship.comesToShow(DOC, "- [x] Fuel");
  await station.edit(DOC, [3, 1, "x"], [10, 0, " hose"]);
  link.isCut = false;
  await ship.comesToShow(DOC, "- [xx] Fuel hose");
  expect(await box(page, "Fuel hose").isChecked()).toBe(true);
  await box(page, "Fuel hose").click();
  await station.comesToShow(DOC, "- [ ] Fuel hose");
});

testInChromium("paper has the document in black, who printed it and when, and where its links lead", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "# Cargo\n\n[Tides](https://example.org/tides), or https://example.org\n\n- [x] Fuel");
  const page = await visit(peer, previewLink(DOC), await newProfile({ colorScheme: "dark" }));
  await box(page, "Fuel").waitFor();
  await page.emulateMedia({ media: "print" });
  await expect
    .poll(async () => (await page.locator("body").innerText()).replace(/\s+/g, " ").trim())
    .toMatch(/^plans\/cargo.md Printed [\d-]+ [\d:]+ UTC by ada at rothera Cargo Tides, or https:..example.org Fuel$/);
  const printed = await page
    .locator(".preview p a")
    .evaluateAll((links) =>
      links.map((link) => [getComputedStyle(link).color, getComputedStyle(link, "::after").content]),
    );
  expect(printed).toEqual([
    ["rgb(0, 0, 0)", '" (https://example.org/tides)"'],
    ["rgb(0, 0, 0)", "none"],
  ]);
});
