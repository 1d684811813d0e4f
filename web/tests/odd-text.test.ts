// Any member can write any text. None may freeze a tab, or be changed by being edited.

import { expect, test } from "vitest";
import type { Patch } from "../src/peer/types";
import { previewLink } from "../src/route";
import { comesToSay, comesToShow, openDoc, shown, visit } from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "log.md";

async function peerWith(text: string) {
  const peer = await lonePeer();
  await peer.create(DOC, text);
  return peer;
}

test.each([
  ["zeros", "\0".repeat(1 << 19)],
  ["zeros among letters", "a\0".repeat(1 << 18)],
  ["readings that end in a carriage return", "12.5\r".repeat(200_000)],
  ["a line that begins like a fence", "```a` " + "[a](".repeat(150_000)],
])("a document of %s opens, and takes a log entry", async (_name, text) => {
  const peer = await peerWith(`Day 1.\n${text}\nDay 2.`);
  const page = await openDoc(peer, DOC);
  await page.keyboard.press("F2");
  await page.keyboard.type("Calm.");
  await expect.poll(async () => (await peer.text(DOC)).slice(-6)).toBe("Calm.\n");
  expect(await page.locator(".cm-specialChar").count()).toBeLessThanOrEqual(1000);
});

test("a text that takes the parser long is previewed all the same, and its boxes tick their own lines", async () => {
  const quotes = "> # a\nb\n".repeat(8000);
  const peer = await peerWith(`${quotes}\n- [ ] Fuel`);
  const page = await visit(peer, previewLink(DOC));
  await comesToSay(page, "so it was done in pieces");
  await page.locator(".preview input").dispatchEvent("click");
  await expect.poll(async () => (await peer.text(DOC)).slice(quotes.length)).toBe("\n- [x] Fuel");
});

test("the preview says so if it cannot be made, and comes when it can", async () => {
  const peer = await peerWith("# Krill");
  const page = await openDoc(peer, DOC);
  await peer.kill();
  await page.keyboard.press("ControlOrMeta+e");
  await comesToSay(page, "The preview cannot be made");
  await peer.start();
  await page.getByRole("heading", { name: "Krill", exact: true }).waitFor();
});

test.each([
  ["^", "- Fuel\r\n- Mail"],
  ["$", "Fuel- \r\nMail- "],
])("replacing the pattern %s splits no line end", async (pattern, text) => {
  const peer = await peerWith("Fuel\r\nMail");
  const page = await openDoc(peer, DOC);
  await page.keyboard.press("ControlOrMeta+f");
  await page.locator("input[name=re]").check();
  await page.locator("input[name=search]").pressSequentially(pattern);
  await page.locator("input[name=replace]").pressSequentially("- ");
  await page.locator("[name=replaceAll]").click();
  await peer.comesToShow(DOC, text);
});

test("trimming the spaces at the ends of lines joins none", async () => {
  const peer = await peerWith("Fuel\r\nMail  \r\nIce");
  const page = await openDoc(peer, DOC);
  await page.keyboard.press("ControlOrMeta+f");
  await page.locator("input[name=re]").check();
  await page.locator("input[name=search]").pressSequentially("\\s+$");
  await page.locator("[name=replaceAll]").click();
  await peer.comesToShow(DOC, "Fuel\r\nMail\r\nIce");
});

test("an emoji that comes in halves is saved whole, and a lone half is shown as it is saved", async () => {
  const peer = await peerWith("Seen: ");
  const page = await openDoc(peer, DOC);
  for (const [unit, text] of [
    [0xd83d, "\ufffd"],
    [0xdc27, "🐧"],
    [0xdc27, "🐧\ufffd"],
  ] as const) {
    await page.evaluate((unit) => document.execCommand("insertText", false, String.fromCharCode(unit)), unit);
    await peer.comesToShow(DOC, `Seen: ${text}`);
    await comesToShow(page, `Seen: ${text}`);
  }
});

test("a table of a month's days fits on paper", async () => {
  const row = (cell: string) => `|${`${cell}|`.repeat(32)}\n`;
  const page = await visit(await peerWith(row("31") + row("-") + row("0.5")), previewLink(DOC));
  await page.locator("table").waitFor();
  await page.setViewportSize({ width: 700, height: 1000 });
  await page.emulateMedia({ media: "print" });
  await expect
    .poll(() => page.locator("td:last-child").evaluate((it) => it.getBoundingClientRect().right))
    .toBeLessThanOrEqual(700);
});

test("ten thousand changes to one long line of emoji are shown", async () => {
  const peer = await peerWith("🐧".repeat(250_000));
  const page = await openDoc(peer, DOC);
  await peer.edit(DOC, ...Array.from({ length: 10_000 }, (_, index): Patch => [250_000 - 20 * index, 0, "x"]));
  await expect.poll(async () => (await shown(page)).includes("x")).toBe(true);
  await page.keyboard.press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await expect.poll(async () => (await peer.text(DOC)).slice(-4)).toBe("🐧x!");
});

test("a preview that is kept from following the text says so", async () => {
  const { ship } = await stationAndShip();
  await ship.create(DOC, "- [ ] Runway open");
  const page = await visit(ship, previewLink(DOC));
  const warning = page.getByText("May be out of date");
  await page.getByRole("checkbox").hover();
  await warning.waitFor({ state: "detached" });
  await page.mouse.down();
  await ship.edit(DOC, [13, 4, "closed"]);
  await warning.waitFor();
  await page.mouse.up();
  await page.getByRole("checkbox", { name: "Runway closed" }).waitFor();
  await warning.waitFor({ state: "detached" });
});

test("what is typed within a run of zeros is saved in its order", async () => {
  const peer = await peerWith("\0".repeat(20));
  const page = await openDoc(peer, DOC);
  await page.keyboard.press("ArrowLeft");
  await page.keyboard.type("off");
  await peer.comesToShow(DOC, `${"\0".repeat(19)}off\0`);
});
