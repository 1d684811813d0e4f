// A colleague changes a line while it is being dragged.

import { expect, test } from "vitest";
import type { Patch } from "../src/peer/types";
import { comesToShow, openDoc } from "./support/browser";
import { lonePeer } from "./support/fleet";

const DOC = "log.md";

/** Drags the first line, less `skipped` characters, to the `target`, and makes the `patch` on the way. */
async function drag(patch: Patch, meanwhile: string, target: string, skipped = 0) {
  const peer = await lonePeer();
  await peer.create(DOC, "Pump 2 on\nRadio\n");
  const page = await openDoc(peer, DOC);
  await page.keyboard.press("ControlOrMeta+f");
  await page.locator(".cm-content").press("ControlOrMeta+Home");
  for (let step = 0; step < skipped; step++) await page.keyboard.press("ArrowRight");
  await page.keyboard.press("Shift+ArrowDown");
  await page.evaluate(() => addEventListener("dragstart", () => (document.title = "Dragging")));
  const { x, y, height } = (await page.locator(".cm-line").first().boundingBox())!;
  await page.mouse.move(x + 30, y + height / 2);
  await page.mouse.down();
  await page.mouse.move(x + 40, y + 1.5 * height, { steps: 5 });
  await expect.poll(() => page.title()).toBe("Dragging");
  await peer.edit(DOC, patch);
  await comesToShow(page, meanwhile);
  const box = (await page.locator(target).last().boundingBox())!;
  await page.mouse.move(box.x + 30, box.y + box.height / 2, { steps: 5 });
  await page.mouse.up();
  return { peer, page };
}

test("the line moves with the change", async () => {
  const { peer } = await drag([5, 1, "3, not 2,"], "Pump 3, not 2, on\nRadio\n", ".cm-line");
  await peer.comesToShow(DOC, "Radio\nPump 3, not 2, on\n");
});

test("a line that was deleted does not come back", async () => {
  const { peer, page } = await drag([0, 10, ""], "Radio\n", ".cm-line");
  await page.locator(".cm-content").press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await peer.comesToShow(DOC, "Radio\n!\n");
});

test("nor does text that was replaced with all around it", async () => {
  const { peer, page } = await drag([0, 15, "Off"], "Off\n", ".cm-line", 1);
  await page.locator(".cm-content").press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await peer.comesToShow(DOC, "Off\n!\n");
});

test("text from elsewhere is dropped though the end of such a drag was never announced", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Pump 2 on\n");
  const page = await openDoc(peer, DOC);
  for (const key of ["ControlOrMeta+Home", "ArrowRight", "Shift+ArrowRight"]) await page.keyboard.press(key);
  await page.locator(".cm-content").dispatchEvent("dragstart");
  await peer.edit(DOC, [0, 9, "Off"]);
  await comesToShow(page, "Off\n");
  await page.locator(".cm-content").evaluate((content) => {
    const dataTransfer = new DataTransfer();
    dataTransfer.setData("text/plain", "Crevasse");
    const { x, y, height } = content.lastElementChild!.getBoundingClientRect();
    const place = { clientX: x + 100, clientY: y + height / 2 };
    content.dispatchEvent(new DragEvent("drop", { dataTransfer, ...place }));
  });
  await peer.comesToShow(DOC, "Off\nCrevasse\n");
});

test("a line that is dragged out of the editor stays in the document", async () => {
  const { peer, page } = await drag([5, 1, "3"], "Pump 3 on\nRadio\n", "input[name=replace]");
  await expect.poll(() => page.locator("input[name=replace]").inputValue()).toContain("Pump");
  await page.locator(".cm-content").press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await peer.comesToShow(DOC, "Pump 3 on\nRadio\n!\n");
});
