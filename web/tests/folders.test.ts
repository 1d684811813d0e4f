import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { TopFolders } from "../src/peer/types";
import { docLink, folderLink, historyLink } from "../src/route";
import { comesToSay, isUsable, newProfile, PHONE, visit } from "./support/browser";
import { lonePeer, type Peer, scratchFolder, stationAndShip } from "./support/fleet";

const NAMES = ["logs/day 10/a.md", "logs/day 9/night/b.md", "logs/c.md", "logs old/d.md", "welcome.md"];

async function peerWith(names: string[]): Promise<Peer> {
  const [peer, library] = [await lonePeer(), scratchFolder()];
  for (const name of names) {
    mkdirSync(dirname(join(library, name)), { recursive: true });
    writeFileSync(join(library, name), "The pack is seven tenths here, with a lead opening to the south-east.");
  }
  await peer.command("import", library);
  return peer;
}

const tree = (page: Page) => expect.poll(() => page.getByRole("treeitem").allTextContents());
const list = (page: Page) => expect.poll(async () => (await page.locator(".listing b").allTextContents()).sort());

test("folders nest, unfold by keyboard and by mouse, and stay as they were left", async () => {
  const page = await visit(await peerWith(NAMES));
  const press = async (...keys: string[]) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  const folded = ["All documents 5", "logs 3", "logs old 1"];
  const unfolded = ["All documents 5", "logs 3", "day 9 1", "day 10 1", "logs old 1"];
  await tree(page).toEqual(folded);
  await press("Tab", "Tab", "ArrowDown", "ArrowRight");
  await tree(page).toEqual(unfolded);
  await press("ArrowRight", "Enter");
  await list(page).toEqual(["b.md"]);
  await press("ArrowLeft", "Enter");
  await list(page).toEqual(["a.md", "b.md", "c.md"]);
  await isUsable(page);
  await press("End", "Enter");
  await list(page).toEqual(["d.md"]);

  await page.reload();
  await tree(page).toEqual(unfolded);
  await page.locator('[title="logs"] i').click();
  await tree(page).toEqual(folded);
  await list(page).toEqual(["d.md"]);
  await page.reload();
  await tree(page).toEqual(folded);

  await page.goto(new URL(folderLink("logs/day 9/night"), page.url()).href);
  await page.getByRole("treeitem", { name: "night", selected: true }).waitFor();
});

test("of 2,000 documents, only what is unfolded and the latest are drawn", async () => {
  const names = Array.from({ length: 2000 }, (_, index) => `site-${index % 20}/week-${index % 400}/${index}.md`);
  const page = await visit(await peerWith(names));
  await page.getByRole("treeitem", { name: "All documents 2,000" }).waitFor();
  expect([await page.getByRole("treeitem").count(), await page.locator(".listing").count()]).toEqual([21, 50]);
  await page.locator('[title="site-7"] i').click();
  await page.locator('[title="site-7/week-27"]').click();
  await list(page).toEqual(["1227.md", "1627.md", "27.md", "427.md", "827.md"]);
  expect(await page.getByRole("treeitem").count()).toBe(41);
});

test("on a phone, names and hits are shown whole, and the folders are behind a button", async () => {
  const long = "manuals/power and heating/generator_two_five_hundred_hour_service_checklist.md";
  const page = await visit(await peerWith([long, ...NAMES]), "#/", await newProfile(PHONE));
  const cutShort = () =>
    page
      .locator(".listing > *, .hit")
      .evaluateAll((all) => all.filter((part) => part.scrollWidth > part.clientWidth).map((part) => part.textContent));
  await list(page).toHaveLength(6);
  expect(await cutShort()).toEqual([]);
  await tree(page).toEqual([]);
  await isUsable(page);

  await page.getByRole("button", { name: "Folder All documents" }).tap();
  await page.locator('[title="logs"] i').tap();
  await isUsable(page);
  await page.getByRole("treeitem", { name: "day 10" }).tap();
  await list(page).toEqual(["a.md"]);
  await tree(page).toEqual([]);

  await page.locator("#search").fill("lead");
  await list(page).toHaveLength(6);
  expect(await cutShort()).toEqual([]);
  await isUsable(page);
});

const days = (count: number) => Array.from({ length: count }, (_, index) => `logs/day-${index + 1}.md`);

test.each([
  ["the list", "#/"],
  ["a search", "#/?q=pack"],
])("%s leads past 50 documents, and Back returns to it as it was left", async (_name, link) => {
  const page = await visit(await peerWith(days(120)), link);
  await page.getByRole("button", { name: "Show more" }).click();
  const row = page.locator(".listing").nth(90);
  await row.hover();
  const place = await row.boundingBox();
  await row.click();
  await page.locator(".cm-content").waitFor();
  await page.goBack();
  await expect.poll(() => row.boundingBox()).toEqual(place);
});

test("day 11 comes before day 100, by name and among those changed together", async () => {
  const profile = await newProfile();
  const json = days(120)
    .sort()
    .map((name) => ({ name, changed: name.includes("-7.") ? 600 : 0, live_bytes: 0 }));
  await profile.route("**/v1/docs", (route) => route.fulfill({ json }));
  const page = await visit(await lonePeer(), "#/", profile);
  const first = () => expect.poll(async () => (await page.locator(".listing b").allTextContents()).slice(0, 3));
  await first().toEqual(["day-7.md", "day-1.md", "day-2.md"]);
  await page.getByRole("button", { name: "A to Z" }).click();
  await page.reload();
  await first().toEqual(["day-1.md", "day-2.md", "day-3.md"]);
});

test("a new document's name is typed behind its folder", async () => {
  const peer = await peerWith(NAMES);
  const page = await visit(peer, folderLink("logs"));
  await page.getByRole("button", { name: "New document" }).click();
  await page.locator("dialog input:focus").waitFor();
  await page.keyboard.type("ice.md\n");
  await peer.comesToShow("logs/ice.md", "");
});

test("a list that the peer cannot give says why", async () => {
  const peer = await lonePeer();
  const page = await visit(peer, "#/fleet");
  await comesToSay(page, /^Sites /);
  await peer.kill();
  await page.getByRole("link", { name: "Documents" }).click();
  await comesToSay(page, "Waiting for Driftline");
});

test("the list and the search cover the folders that are chosen, and say so", async () => {
  const page = await visit(await peerWith(NAMES));
  await page.getByRole("button", { name: "Choose folders" }).click();
  await page.getByLabel("All, also those that are made later").uncheck();
  await page.getByLabel(/^logs \d/).uncheck();
  await isUsable(page);
  await page.getByRole("button", { name: "Save" }).click();
  await list(page).toEqual(["d.md", "welcome.md"]);
  await comesToSay(page, /holds only: Documents in no folder, logs old/);
  await page.goto(page.url().replace(/#.*/, "") + docLink("logs/c.md"));
  await comesToSay(page, /does not hold that folder/);
  await page.getByRole("button", { name: "Choose folders" }).click();
  await page.getByLabel("All, also those that are made later").check();
  await page.getByRole("button", { name: "Save" }).click();
  await comesToSay(page, "The pack is seven tenths here");
});

test("the page says which folders are missing, and how to get them", async () => {
  const { station, ship, link } = await stationAndShip();
  for (const name of ["ice/a.md", "crew/b.md"]) await station.create(name, "Calm.");
  await ship.comesToShow("crew/b.md", "Calm.");
  const page = await visit(ship, "#/", await newProfile(PHONE));
  await page.getByRole("button", { name: "Choose folders" }).click();
  for (const name of [/^All/, /^ice/, /^crew/]) await page.getByRole("checkbox", { name }).uncheck();
  for (const box of await page.getByRole("checkbox").all()) await box.uncheck();
  await comesToSay(page, "this laptop will hold no documents");
  await isUsable(page);
  await page.getByRole("button", { name: "Save" }).click();
  await comesToSay(page, "This laptop holds no folder");
  await comesToSay(page, "No documents on this laptop");
  await page.getByRole("button", { name: "New document" }).click();
  await page.getByRole("dialog").getByLabel("Name").fill("notes.md");
  await page.keyboard.press("Enter");
  await comesToSay(page, "Use “Choose folders”");
  await page.keyboard.press("Escape");
  const states = async () => (await ship.ask<TopFolders>("GET", "/folders")).folders.map(({ state }) => state);
  await expect.poll(async () => (await ship.status()).documents).toBe(0);
  await expect.poll(states).not.toContain("leaving");
  link.isCut = true;
  await ship.ask("PUT", "/folders", { chosen: ["ice", "manuals"] });
  await comesToSay(page, "Folders are still arriving");
});

test("a laptop with chosen folders has the trash after a wipe, and does not guess that it was emptied", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("ice/a.md", "Thin.");
  await ship.ask("PUT", "/folders", { chosen: ["ice"] });
  await ship.comesToShow("ice/a.md", "Thin.");
  const history = await visit(ship, historyLink("ice/a.md"));
  await comesToSay(history, "Thin.");
  await station.command("mv", "ice/a.md", "crew/a.md");
  await station.command("rm", "crew/a.md");
  await comesToSay(history, "It is not in this laptop’s trash");
  const page = await visit(ship);
  await comesToSay(page, "No documents on this laptop");
  await page.getByRole("button", { name: "Go back in time" }).waitFor();
  await page.getByRole("link", { name: "Trash", exact: true }).waitFor();
});
