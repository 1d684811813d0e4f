import type { Locator, Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Patch } from "../src/peer/types";
import { previewLink } from "../src/route";
import { comesToSay, isUsable, newProfile, openDoc, testInChromium, visit } from "./support/browser";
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

test("two people who tick one box while apart leave one tick, and no conflict", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, "- [ ] Fuel\n");
  await ship.comesToShow(DOC, "- [ ] Fuel\n");
  link.isCut = true;
  for (const peer of [station, ship]) {
    await box(await visit(peer, previewLink(DOC)), "Fuel").click();
    await peer.comesToShow(DOC, "- [x] Fuel\n");
  }
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  link.isCut = false;
  for (const peer of [station, ship]) await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
  for (const peer of [station, ship]) {
    await peer.comesToShow(DOC, "- [x] Fuel\n");
    await expect.poll(() => peer.ask("GET", "/conflicts")).toEqual([]);
  }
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

const valves = (count: number, words = "") =>
  Array.from({ length: count }, (_, index) => `- [ ] Valve ${index + 1}.${words}\n`).join("");

const centreOf = async (locator: Locator) => {
  const { x, y, width, height } = (await locator.boundingBox())!;
  return [x + width / 2, y + height / 2] as const;
};

test.each<[string, number, number, Patch]>([
  ["adds an item above a long list", 100, 50, [0, 0, "- [ ] Valve 0.\n"]],
  ["adds one above a list too short to scroll", 5, 3, [0, 0, "- [ ] Valve 0.\n"]],
  ["deletes its first item", 5, 3, [0, 15, ""]],
  ["splits the list with a heading", 100, 50, [15, 0, "\n# Aft\n\n"]],
])("the box under the pointer stays there when a colleague %s", async (_name, count, number, patch) => {
  const peer = await lonePeer();
  await peer.create(DOC, valves(count));
  const page = await visit(peer, previewLink(DOC));
  await box(page, `Valve ${number}.`).hover();
  const [x, y] = await centreOf(box(page, `Valve ${number}.`));
  await peer.edit(DOC, [valves(count).length, 0, "\nChanged"], patch);
  await page.locator(".preview").getByText("Changed").waitFor();
  await page.mouse.click(x, y);
  await expect.poll(async () => (await peer.text(DOC)).match(/\[x\].*/g)).toEqual([`[x] Valve ${number}.`]);
});

test("a box that slides into the place of a deleted one takes no click at once, and a selection outlasts that", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, `${valves(3)}\nSigned`);
  const page = await visit(peer, previewLink(DOC));
  await page.locator(".preview").getByText("Signed").selectText();
  await box(page, "Valve 2.").hover();
  const hit = await page.evaluateHandle(
    ([x, y]) => ({
      afterDrawing: new Promise((resolve) => {
        const observer = new MutationObserver(() => resolve(document.elementFromPoint(x, y)!.tagName));
        observer.observe(document.querySelector(".preview")!, { childList: true, subtree: true });
      }),
    }),
    await centreOf(box(page, "Valve 2.")),
  );
  await peer.edit(DOC, [15, 15, ""]);
  expect(await hit.evaluate(({ afterDrawing }) => afterDrawing)).not.toBe("INPUT");
  expect(await page.evaluate(() => getSelection()!.toString().trim())).toBe("Signed");
});

test("the preview and the editor open where the other was, and F2 works in both", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, `${FILLER}## Stores\n\n### Flour\n`);
  const page = await openDoc(peer, DOC);
  const isInEditor = () =>
    expect.poll(async () => (await centreOf(page.locator(".cm-line", { hasText: "Stores" })))[1] < 720);
  await isInEditor().toBe(true);
  await page.keyboard.press("ControlOrMeta+e");
  await isOnScreen(page, "Stores").toBe(true);
  const size = (tag: string) =>
    page.locator(`.preview ${tag}`).evaluate((it) => parseFloat(getComputedStyle(it).fontSize));
  expect(await size("h2")).toBeGreaterThan(await size("h3"));
  await page.keyboard.press("ControlOrMeta+e");
  await isInEditor().toBe(true);
  await page.keyboard.press("ControlOrMeta+e");
  await page.locator(".preview:focus").press("F2");
  await page.locator(".cm-content:focus").pressSequentially("Calm.");
  await expect.poll(() => peer.text(DOC)).toMatch(/UTC, ada\n\nCalm\./);
});

testInChromium.each(["screen", "print"] as const)("a table keeps its numbers whole, in %s", async (media) => {
  const peer = await lonePeer();
  const row = (cell: string, last: string) => `|${`${cell}|`.repeat(11)}${last}|\n`;
  await peer.create(DOC, row("hPa", "Remarks") + row("-", "-") + row("1009.8", "Wind backing and rising. ".repeat(20)));
  const page = await visit(peer, previewLink(DOC), await newProfile({ viewport: { width: 640, height: 900 } }));
  await page.locator("table").waitFor();
  await page.emulateMedia({ media });
  const lines = (cell: Element) => {
    const range = new Range();
    range.selectNodeContents(cell);
    return range.getClientRects().length;
  };
  await expect.poll(() => page.locator("table").evaluate((it) => it.getBoundingClientRect().right <= 640)).toBe(true);
  expect(await page.locator("td").first().evaluate(lines)).toBe(1);
  expect(await page.locator("table").evaluate((it) => it.scrollWidth > it.clientWidth + 1)).toBe(media === "screen");
});

testInChromium("a tick in a megabyte draws one line again, and is not called out of date", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, valves(10_000, " Close it by hand, and check the gland.".repeat(2)));
  const page = await visit(peer, previewLink(DOC));
  await page.locator(".preview input").first().waitFor();
  const seen = await page.evaluateHandle(() => {
    const changed = new Set<string>();
    const note = (records: MutationRecord[]) => records.forEach(({ target }) => changed.add(target.nodeName));
    for (const part of document.querySelectorAll(".doc-bar, .preview"))
      new MutationObserver(note).observe(part, { childList: true, subtree: true });
    return changed;
  });
  await page.locator(".preview input").first().click();
  await expect.poll(() => seen.evaluate((changed) => changed.size)).toBeGreaterThan(0);
  expect(await seen.evaluate((changed) => [...changed])).toEqual(["LI"]);
});

testInChromium(
  "paper gets the whole text while the preview is still being made, and the screen says that it is",
  async () => {
    const [peer, profile] = [await lonePeer(), await newProfile()];
    await peer.create(DOC, valves(300));
    await profile.addInitScript(() => (Worker.prototype.postMessage = () => {}));
    const page = await visit(peer, previewLink(DOC), profile);
    await comesToSay(page, "Laying out the preview");
    await page.emulateMedia({ media: "print" });
    await expect.poll(() => page.locator("main").innerText()).toContain(valves(300).trim());
  },
);
