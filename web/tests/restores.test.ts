// History applies only what it has shown.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { historyLink } from "../src/route";
import { comesToSay, visit } from "./support/browser";
import { lonePeer, type Peer } from "./support/fleet";

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const press = (page: Page, name: string) => button(page, name).last().click();
const versions = (page: Page) => page.locator(".versions a");

async function putBack(peer: Peer, tally: string) {
  const page = await visit(peer, historyLink("a.md"));
  await versions(page).filter({ hasText: tally }).click();
  await page.locator(".versions [aria-current]").filter({ hasText: tally }).waitFor();
  await press(page, "Put back");
  return page;
}

test("a put back keeps a warning that was written later in its place", async () => {
  const peer = await lonePeer();
  await peer.create("a.md", "Ice is thin today\n");
  await peer.edit("a.md", [11, 6, ""]);
  await peer.edit("a.md", [11, 0, ". Crack at flag 7."]);
  const page = await putBack(peer, "−6");
  await comesToSay(page, "There now: . Crack at flag 7.");
  await page.keyboard.press("Enter");
  await comesToSay(page, "It is back");
  expect(await peer.text("a.md")).toBe("Ice is thin today. Crack at flag 7.\n");
});

test("a word is put back though its neighbour has changed", async () => {
  const peer = await lonePeer();
  await peer.create("a.md", "Give max 40 mg daily.\n");
  await peer.edit("a.md", [5, 4, ""]);
  await peer.edit("a.md", [0, 0, "- "]);
  await peer.edit("a.md", [7, 2, "25"]);
  await comesToSay(await putBack(peer, "−4"), "It is back");
  expect(await peer.text("a.md")).toBe("- Give max 25 mg daily.\n");
});

async function afterAWipe() {
  const peer = await lonePeer();
  for (const name of ["ice.md", "valves.md"]) await peer.create(name, "Old.");
  const moment = (await peer.status()).now + 1;
  await expect.poll(async () => (await peer.status()).now).toBeGreaterThanOrEqual(moment);
  await peer.edit("ice.md", [0, 4, ""]);
  const page = await visit(peer);
  await press(page, "Go back in time");
  await page.getByLabel("The moment").fill(new Date(moment * 1000).toISOString().slice(0, 19).replace(/:00$/, ""));
  return { peer, page };
}

test("going back in time spares a line that was written after the preview, and says so", async () => {
  const { peer, page } = await afterAWipe();
  await press(page, "See what would change");
  await comesToSay(page, "This would restore 1 document");
  await peer.edit("valves.md", [4, 0, " New."]);
  await press(page, "Restore 1 document");
  await comesToSay(page, "1 document changed after the preview");
  expect([await peer.text("ice.md"), await peer.text("valves.md")]).toEqual(["Old.", "Old. New."]);
  await press(page, "See what would change");
  await press(page, "Restore 1 document");
  await peer.comesToShow("valves.md", "Old.");
});

test.each(["dialog input", "dialog button.primary"])(
  "a second Enter in %s does not confirm the preview",
  async (where) => {
    const { peer, page } = await afterAWipe();
    const applied: boolean[] = [];
    page.on("request", (it) => it.url().endsWith("/restore") && applied.push(it.postDataJSON().apply));
    await page.locator(where).press("Enter");
    await comesToSay(page, "This would restore 1 document");
    await page.keyboard.press("Enter");
    await page.getByLabel("The moment").fill("2999-01-01T00:00");
    await press(page, "See what would change");
    await comesToSay(page, "This would restore 0 documents");
    expect([applied, await peer.text("ice.md")]).toEqual([[false, false], ""]);
  },
);

test("History says that its document is in the trash, and its question names the version as the list does", async () => {
  const peer = await lonePeer();
  await peer.create("a.md", "One.");
  const later = (await peer.status()).now + 1;
  await expect.poll(async () => (await peer.status()).now).toBeGreaterThanOrEqual(later);
  await peer.edit("a.md", [4, 0, " Two."]);
  await peer.edit("a.md", [0, 3, ""]);
  const page = await visit(peer, historyLink("a.md"));
  await versions(page).nth(1).click();
  await peer.command("rm", "a.md");
  await comesToSay(page, "In the trash");
  expect(await button(page, "Restore this version").count()).toBe(0);
  await press(page, "Take out of the trash");
  await press(page, "Restore this version");
  await comesToSay(page, `the version of ${await versions(page).nth(1).locator("b").textContent()}`);
  await peer.edit("a.md", [0, 0, "Unseen"]);
  await press(page, "Restore");
  await comesToSay(page, "newer version than was shown");
  expect(await peer.text("a.md")).toBe("Unseen. Two.");
});

test("restoring a folder says which names have changed", async () => {
  const peer = await lonePeer();
  for (const name of ["rf/a.md", "rf/b.md"]) await peer.create(name, name).then(() => peer.command("rm", name));
  await peer.create("rf/a.md", "Another.");
  const page = await visit(peer, "#/trash");
  await comesToSay(page, "Deleted by ada; in the trash here since");
  await press(page, "Restore a folder");
  await press(page, "Restore");
  await comesToSay(page, "Restored as rf/a (2).md");
});

test("a document that is deleted for good takes no typing", async () => {
  const peer = await lonePeer();
  await peer.create("a.md", "Gone.");
  await peer.command("rm", "a.md");
  const page = await visit(peer, "#/trash");
  await page.getByRole("link", { name: "a.md" }).click();
  await page.locator(".cm-content").click();
  await peer.ask("DELETE", "/trash");
  await comesToSay(page, "Deleted for good");
  await page.keyboard.type("typed");
  expect(await page.locator(".cm-content").textContent()).not.toContain("typed");
  expect(await button(page, "New entry").count()).toBe(0);
});

test("going back in time restores the attachments that it has listed, and no other", async () => {
  const peer = await lonePeer();
  await peer.create("ice.md", "Old.");
  const address = (name: string) => `/files/${name}`;
  for (const name of ["chart.pdf", "wrong.pdf"]) await peer.ask("PUT", address(name), name);
  const moment = (await peer.status()).now + 1;
  await expect.poll(async () => (await peer.status()).now).toBeGreaterThanOrEqual(moment);
  await peer.ask("DELETE", address("chart.pdf"));
  const page = await visit(peer);
  await press(page, "Go back in time");
  await page.getByLabel("The moment").fill(new Date(moment * 1000).toISOString().slice(0, 19).replace(/:00$/, ""));
  await press(page, "See what would change");
  await comesToSay(page, "chart.pdf out of the trash, it is an attachment");
  await peer.ask("DELETE", address("wrong.pdf"));
  await press(page, "Restore 1 document");
  await comesToSay(page, "1 document changed after the preview");
  const { files } = await peer.ask<{ files: { path: string }[] }>("GET", "/files");
  expect(files.map(({ path }) => path)).toEqual(["chart.pdf"]);
});
