import type { Locator } from "playwright-core";
import { expect, test } from "vitest";
import { previewLink } from "../src/route";
import { isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

const DOC = "manual/steps.md";
const FILLER = "Nothing to report.\n\n".repeat(60);

/** Where each of the words begins on the screen. */
const placesOf = (view: Locator, words: string[]) =>
  view.evaluate(
    (view, words) =>
      words.map((word) => {
        const [texts, range] = [document.createTreeWalker(view, NodeFilter.SHOW_TEXT), new Range()];
        while (texts.nextNode() && !texts.currentNode.textContent!.includes(word));
        range.setStart(texts.currentNode, texts.currentNode.textContent!.indexOf(word));
        range.setEnd(texts.currentNode, range.startOffset + 1);
        const { x, y } = range.getBoundingClientRect();
        return { x, y };
      }),
    words,
  );

test.each(["light", "dark"] as const)(
  "a link by name leads to a heading in another folder, in %s",
  async (colorScheme) => {
    const peer = await lonePeer();
    const boxes = ["danger", "warning", "tip", "note"].map((kind) => `!!! ${kind}\n\n    Mind it.[^a]\n\n`).join("");
    await peer.create(DOC, `${boxes}See [[pump#Oil & filter|the pump]].\n\n[^a]: Always.`);
    await peer.create("manual/engine/Pump.md", `${FILLER}## Oil & filter {#oil}\n\n${FILLER}`);
    const page = await visit(peer, previewLink(DOC), await newProfile({ ...PHONE, colorScheme }));
    await page.getByRole("note").first().waitFor();
    await isUsable(page);
    await page.locator('a[href*="engine"]', { hasText: "the pump" }).click();
    const heading = page.getByRole("heading", { name: "Oil & filter", exact: true });
    await expect.poll(async () => (await heading.boundingBox())!.y).toBeLessThan(PHONE.viewport.height);
  },
);

test("an Arabic step runs from the right in the editor, the preview, on paper and in a search", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "أغلق الصمام V2 ثم شغل المضخة P1.\n");
  const page = await openDoc(peer, DOC);
  async function readsFromTheRight(selector: string) {
    const view = page.locator(selector, { hasText: "P1" });
    const [valve, pump] = await placesOf(view, ["V2", "P1"]);
    expect(valve.x, selector).toBeGreaterThan(pump.x);
  }
  await readsFromTheRight(".cm-content");
  await page.emulateMedia({ media: "print" });
  await readsFromTheRight(".printed");
  await page.emulateMedia({ media: "screen" });
  await page.keyboard.press("ControlOrMeta+e");
  await readsFromTheRight(".preview");
  await page.evaluate(() => (location.hash = "/?q=V2"));
  await readsFromTheRight(".hit");
});

test("readings that end in a carriage return each have a line", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "12:00 34.0\r12:01 34.1\r");
  const page = await openDoc(peer, DOC);
  const [first, second] = await placesOf(page.locator(".cm-content"), ["12:00", "12:01"]);
  expect([second.x, second.y > first.y]).toEqual([first.x, true]);
});

test.each(["\n", "\r\n"])("a paste takes the line ends of a document with %j", async (end) => {
  const peer = await lonePeer();
  await peer.create(DOC, `Stock${end}`);
  const page = await openDoc(peer, DOC);
  await page.evaluate(() => navigator.clipboard.writeText("Oil\r\nFlour\nSalt\n"));
  await page.keyboard.press("Control+v");
  await peer.comesToShow(DOC, ["Stock", "Oil", "Flour", "Salt", ""].join(end));
});
