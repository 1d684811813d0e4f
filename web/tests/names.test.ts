import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { docLink, folderLink } from "../src/route";
import { becomesSaved, comesToSay, comesToShow, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).last().click();
const list = (page: Page) => expect.poll(() => page.locator(".listing b").allTextContents());

async function renameTo(page: Page, name: string): Promise<void> {
  await page.getByLabel("New name").fill(name);
  await page.keyboard.press("Enter");
}

test("an open editor follows a rename, though the old name is used again", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "Day 1.");
  const page = await openDoc(peer, "log.md");
  await peer.command("mv", "log.md", "2026/");
  await peer.create("log.md", "Anew.");
  await page.getByRole("heading", { name: /2026\/ ?log.md/ }).waitFor();
  await peer.kill();
  await page.keyboard.type(" Fog.");
  await peer.start();
  await peer.comesToShow("2026/log.md", "Day 1. Fog.");
  await becomesSaved(page);

  await press(page, "Rename");
  await renameTo(page, "Log.md");
  await comesToSay(page, /looks like log.md/);
  await isUsable(page);
  await renameTo(page, "old.md");
  await page.waitForURL(/name=old.md/);
  await page.reload();
  await comesToShow(page, "Day 1. Fog.");
  expect(await peer.text("log.md")).toBe("Anew.");
});

test("a closed tab's draft goes to its document, and not to the next of that name", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.create("log.md", "Day 1.");
  const page = await openDoc(peer, "log.md", profile);
  await peer.kill();
  await page.keyboard.type(" Fog.");
  await page.goto("about:blank");
  await page.close();
  await peer.start();
  await peer.command("mv", "log.md", "old.md");
  await peer.create("log.md", "Anew.");
  await visit(peer, "#/", profile);
  await peer.comesToShow("old.md", "Day 1. Fog.");
  expect(await peer.text("log.md")).toBe("Anew.");
});

test("on a phone, a folder is renamed and deleted, and its documents restored or deleted for good", async () => {
  const peer = await lonePeer();
  for (const name of ["logs/ice.md", "logs/wind.md", "welcome.md"]) await peer.create(name, `Text of ${name}`);
  const page = await visit(peer, folderLink("logs"), await newProfile(PHONE));
  await press(page, "Rename folder");
  await renameTo(page, "2026");
  await page.waitForURL(/folder=2026/);
  await press(page, "Delete folder");
  await isUsable(page);
  await press(page, "Move to the trash");
  await list(page).toEqual(["welcome.md"]);

  await page.getByRole("link", { name: "Trash" }).click();
  await page.goto(`${peer.url}/${docLink("2026/ice.md")}`);
  await page.getByRole("link", { name: "trash", exact: true }).click();
  await page.getByRole("link", { name: "2026/ice.md" }).click();
  await comesToShow(page, "Text of logs/ice.md");
  await comesToSay(page, "In the trash");
  await press(page, "Restore");
  await peer.comesToShow("2026/ice.md", "Text of logs/ice.md");
  await page.getByRole("button", { name: "Delete", exact: true }).waitFor();
  await isUsable(page);
  await page.goBack();
  await expect.poll(() => page.locator(".filed a").allTextContents()).toEqual(["2026/wind.md"]);
  await isUsable(page);
  await press(page, "Empty the trash");
  await page.getByRole("dialog").getByRole("button", { name: "Delete for good" }).click();
  await comesToSay(page, "The trash is empty");
});

test("a deleted folder is restored in one step, and the rest of the trash stays", async () => {
  const peer = await lonePeer();
  for (const name of ["logs/ice.md", "logs/2026/wind.md", "logs old/a.md", "logs old/b.md"])
    await peer.create(name, name);
  await peer.command("rm", "-r", "logs", "logs old");
  const page = await visit(peer, "#/trash", await newProfile(PHONE));
  await press(page, "Restore a folder");
  await page.getByRole("combobox").selectOption({ label: "logs (2 documents)" });
  await isUsable(page);
  await press(page, "Restore");
  const trashed = async () => (await page.locator(".filed a").allTextContents()).sort();
  await expect.poll(trashed).toEqual(["logs old/a.md", "logs old/b.md"]);
  for (const name of ["logs/ice.md", "logs/2026/wind.md"]) expect(await peer.text(name)).toBe(name);
});

test("renames that cross are warned of, and one click settles them everywhere", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create("plan.md", "South.");
  await ship.comesToShow("plan.md", "South.");
  link.isCut = true;
  await station.command("mv", "plan.md", "land.md");
  await ship.command("mv", "plan.md", "sea.md");
  link.isCut = false;
  const page = await visit(station, "#/", await newProfile({ colorScheme: "dark" }));
  await page.getByRole("link", { name: "See who did what" }).click();
  await comesToSay(page, "bo called it sea.md, and ada called it land.md");
  await isUsable(page);
  await press(page, "Call it land.md");
  await comesToSay(page, "Nothing to settle");
  await ship.comesToShow("land.md", "South.");
  expect((await ship.status()).collisions).toBe(0);
});

test("emptying the trash spares what a colleague has put there since the question was asked", async () => {
  const peer = await lonePeer();
  for (const name of ["old.md", "needed.md"]) await peer.create(name, "Text.");
  await peer.command("rm", "old.md");
  const page = await visit(peer, "#/trash");
  await press(page, "Empty the trash");
  await peer.command("rm", "needed.md");
  await page.getByRole("dialog").getByRole("button", { name: "Delete for good" }).click();
  await comesToSay(page, "More has been put in the trash");
  expect(await peer.command("trash")).toContain("needed.md");
});

test.each(["Empty the trash", "Delete for good"])("%s spares what was written while it was asking", async (button) => {
  const peer = await lonePeer();
  await peer.create("log.md", "Old.");
  await peer.command("rm", "log.md");
  const page = await visit(peer, "#/trash");
  await press(page, button);
  await peer.ask("POST", "/trash/log.md/restore", {});
  await peer.edit("log.md", [4, 0, " Fuel leak."]);
  await peer.command("rm", "log.md");
  await page.getByRole("dialog").getByRole("button", { name: "Delete for good" }).click();
  await comesToSay(page, "More has been put in the trash");
  expect(await peer.command("trash")).toContain("log.md");
});

test("deleting a folder spares another that has taken its name meanwhile", async () => {
  const peer = await lonePeer();
  for (const name of ["draft/a.md", "final/a.md"]) await peer.create(name, name);
  const page = await visit(peer, folderLink("draft"));
  await press(page, "Delete folder");
  await peer.ask("POST", "/folders/draft%2F/rename", { to: "old/" });
  await peer.ask("POST", "/folders/final%2F/rename", { to: "draft/" });
  await press(page, "Move to the trash");
  await comesToSay(page, "More has been put in this folder");
  expect(await peer.text("draft/a.md")).toBe("final/a.md");
});

test("the question for a name stays open while a colleague deletes the document, and does not come back", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "Wind");
  const page = await openDoc(peer, "log.md");
  await press(page, "Rename");
  await peer.command("rm", "log.md");
  await comesToSay(page, "In the trash");
  expect(await page.getByRole("dialog").count()).toBe(1);
  await page.keyboard.press("Escape");
  await peer.ask("POST", "/trash/log.md/restore", {});
  await page.getByRole("button", { name: "Rename" }).waitFor();
  expect(await page.getByRole("dialog").count()).toBe(0);
});

test("a restore says what the document is called, if its name has been used again", async () => {
  const peer = await lonePeer();
  await peer.create("route.md", "Old.");
  await peer.command("rm", "route.md");
  await peer.create("route.md", "New.");
  const page = await visit(peer, "#/trash");
  await press(page, "Restore");
  await comesToSay(page, "Restored as route (2).md");
});

test("a name that ends in a slash moves into that folder, and one of spaces moves nothing", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "Wind");
  const page = await openDoc(peer, "log.md");
  await press(page, "Rename");
  await renameTo(page, "archive/");
  await peer.comesToShow("archive/log.md", "Wind");
  const folder = await visit(peer, folderLink("archive"));
  await press(folder, "Rename folder");
  await renameTo(folder, "  ");
  await comesToSay(folder, "Write a name");
  await renameTo(folder, "2026/");
  await peer.comesToShow("2026/archive/log.md", "Wind");
});
