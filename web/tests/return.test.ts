import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, comesToShow, newProfile, openDoc, visit } from "./support/browser";
import { stationAndShip } from "./support/fleet";

const DOC = "plan.md";
const PLAN = "Tide gauge at 08:00.\nGlider at 14:00.\nRadio at 20:00.";

const marked = (page: Page, kind: string) => page.locator(`.passage.${kind} mark`).allTextContents();

async function shipAtSea() {
  const fleet = await stationAndShip();
  await fleet.station.create(DOC, PLAN);
  await fleet.ship.comesToShow(DOC, PLAN);
  const page = await openDoc(fleet.ship, DOC, await newProfile({ permissions: ["clipboard-read", "clipboard-write"] }));
  fleet.link.isCut = true;
  return { ...fleet, page };
}

test("an operator removes a ship, which returns and is told where its edits went", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await page.keyboard.type(" Bring tea.");
  await page.keyboard.press("Home");
  await page.keyboard.press("ArrowLeft");
  await page.keyboard.type(" Battery flat.");
  await station.edit(DOC, [PLAN.indexOf("\nGlider"), "\nGlider at 14:00.".length, ""]);

  const operator = await visit(station, "#/fleet");
  await comesToSay(operator, "Cleanup is waiting for 1 member at aurora");
  await comesToSay(operator, "17 markers");
  await operator.getByRole("button", { name: "Remove aurora" }).click();
  await comesToSay(operator, "This frees 17 markers");
  await operator.getByLabel("Reason").fill("beset in ice");
  await operator.keyboard.press("Enter");
  await comesToSay(operator, "ada removed bo: “beset in ice”");
  await expect.poll(async () => (await station.status()).markers).toBe(0);

  link.isCut = false;
  const merged = "Tide gauge at 08:00. Battery flat.\nRadio at 20:00. Bring tea.";
  await station.comesToShow(DOC, merged);
  await comesToShow(page, merged);
  await page.getByRole("link", { name: "See what became of your" }).click();
  await comesToSay(page, /ada removed this laptop \(“beset in ice”\)/);
  await expect.poll(() => marked(page, "moved")).toEqual([" Battery flat."]);
  expect(await marked(page, "kept")).toEqual([" Bring tea."]);

  await page.getByRole("button", { name: "Mark as read" }).click();
  await page.locator(".passage.moved").getByRole("link", { name: "Go there" }).click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe(" Battery flat.");
  expect(await page.locator(".notice").count()).toBe(0);
  await page.keyboard.press("Delete");
  for (const peer of [ship, station]) await peer.comesToShow(DOC, merged.replace(" Battery flat.", ""));
});

test("a revoked laptop's user is told, and can copy what was refused", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await page.keyboard.type(" Bring tea.");
  await ship.comesToShow(DOC, `${PLAN} Bring tea.`);
  await station.command("revoke", "bo");
  link.isCut = false;
  await comesToSay(page, "access has been revoked");
  await page.getByRole("link", { name: "report", exact: true }).click();
  await page.locator(".passage.refused").getByRole("button", { name: "Copy" }).click();
  await comesToSay(page, "Copied");
  expect(await page.evaluate(() => navigator.clipboard.readText())).toBe(" Bring tea.");
  expect(await station.text(DOC)).toBe(PLAN);
});

test("where the council has lost its majority, the fleet view says so", async () => {
  const { station, link } = await stationAndShip(["ada", "bo"]);
  const operator = await visit(station, "#/fleet");
  link.isCut = true;
  await comesToSay(operator, "Cleanup is waiting for the council");
  await comesToSay(operator, "the council needs most of its voters, and there is no contact with bo");
  await comesToSay(operator, "driftline restore-council");
  link.isCut = false;
  await comesToSay(operator, "Nobody is holding up cleanup");
});

test("an operator retires a laptop from its site's list, and its user is told", async () => {
  const { station, link, page } = await shipAtSea();
  const operator = await visit(station, "#/fleet");
  await operator.locator("button.site", { hasText: "aurora" }).click();
  await operator.getByRole("button", { name: "Retire bo" }).click();
  await comesToSay(operator, "its name is free for another");
  await operator.getByLabel("Reason").fill("sold");
  await operator.keyboard.press("Enter");
  await comesToSay(operator, "ada retired bo: “sold”");

  link.isCut = false;
  await comesToSay(page, "This laptop has been retired by ada");
});

test("a wait that needs a person is said above every page, with what to do", async () => {
  const { ship } = await stationAndShip();
  await ship.kill();
  const settings = join(ship.dir, "config.toml");
  writeFileSync(settings, readFileSync(settings, "utf8").replace('name = "bo"', 'name = "ada"'));
  await ship.start();
  const page = await visit(ship);
  await comesToSay(page, "another peer is called ada");
  await page.locator(".notice code", { hasText: "driftline retire" }).waitFor();
});
