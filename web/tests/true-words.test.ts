// The page says only what is so, offers only what can be done, and fits a phone.

import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { files } from "../src/client";
import { docPath } from "../src/peer/api";
import type { Attachments, Snapshot, Status } from "../src/peer/types";
import { docLink, fileLink, folderLink, previewLink } from "../src/route";
import { comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { lonePeer, type Peer, stationAndShip } from "./support/fleet";

const NARROW = { viewport: { width: 390, height: 844 }, hasTouch: true };
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const put = (peer: Peer, path: string) => files(peer).put(path, new Blob([`The bytes of ${path}`]));

async function profileWith(peer: Peer, changes: Partial<Status>) {
  const [profile, json] = [await newProfile(), { ...(await peer.status()), ...changes }];
  await profile.route("**/v1/status*", (route) => route.fulfill({ json }));
  return profile;
}

test("a lost pack is not called acknowledged, a failed mail stays, and Fleet counts a parcel as news", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create("log", "Calm.");
  await expect.poll(async () => (await station.status()).reach).toBe("everyone");
  link.isCut = true;
  await ship.create("ice", "Thin ahead.");
  const [ashore, aboard] = [await visit(station, "#/link"), await visit(ship, "#/link", await newProfile(NARROW))];
  await aboard.getByLabel("As text").check();
  const download = aboard.waitForEvent("download");
  await button(aboard, "Pack").click();
  const mail = readFileSync(await (await download).path(), "utf8").replaceAll("\r", "");
  const state = aboard.locator("tbody td").last();
  await expect.poll(() => state.innerText()).toContain("No answer has come since the last pack");
  const { x, width } = (await state.boundingBox())!;
  expect([width > 250, x + width < 390]).toEqual([true, true]);
  await isUsable(aboard);

  const pasted = ashore.getByLabel("Or first paste a mail");
  await pasted.fill(mail.slice(0, 200));
  await button(ashore, "Unpack").click();
  await comesToSay(ashore, "The pasted text:");
  expect(await pasted.inputValue()).toBe(mail.slice(0, 200));
  await expect.poll(async () => (await station.status()).in_contact).toBe(1);
  await pasted.fill(mail);
  await button(ashore, "Unpack").click();
  await expect.poll(() => pasted.inputValue()).toBe("");
  await comesToSay(await visit(station, "#/fleet"), "a parcel read");
});

test("the link is not said to be in use while the peer is stopped", async () => {
  const { ship } = await stationAndShip();
  const page = await visit(ship, "#/link");
  await comesToSay(page, "The link is in use");
  await ship.kill();
  await comesToSay(page, "the link may be out of use");
  expect(await page.locator("main .dot.well").count()).toBe(0);
});

test("a loss is not blamed on a disk, and a reader's laptop has no writers and no edits of its own", async () => {
  const peer = await lonePeer();
  await peer.ask("POST", "/people", { name: "cook" });
  const profile = await profileWith(peer, { losses: 1, read_only: true, reports: 3, reports_digest: "new" });
  const page = await visit(peer, "#/attention", profile);
  await comesToSay(page, "See what was lost");
  expect(await page.locator("body").innerText()).not.toMatch(/disk|your edits/);
  await (await visit(peer, "#/people", profile)).getByRole("heading", { name: "cook read only" }).waitFor();
});

test("digits that wrong tries have voided are not shown as good", async () => {
  const peer = await lonePeer();
  await peer.ask("POST", "/people", { name: "cook" });
  const page = await visit(peer, "#/people");
  await button(page, "Pair a device").click();
  const code = (await page.locator(".digits-shown").innerText()) === "0000 0000" ? "11111111" : "00000000";
  for (let tries = 0; tries < 5; tries++)
    await expect(peer.ask("POST", "/sign-in", { code })).rejects.toThrow("digits");
  await comesToSay(page, "The digits no longer work");
});

test("a tablet is not told to run a command", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.restartWith((settings) => settings.replace("allowed_hosts = []", 'allowed_hosts = ["hut"]'));
  await profile.route("**/v1/**", (route) => route.abort());
  const page = await profile.newPage();
  await page.goto(peer.url.replace("127.0.0.1", "hut"));
  await comesToSay(page, "Waiting for Driftline");
  expect(await page.locator("body").innerText()).not.toContain("driftline run");
});

test("search finds an attachment without its accents, and does not say that it found nothing", async () => {
  const peer = await lonePeer();
  await put(peer, "Tromsø havn é.pdf");
  const page = await visit(peer, "#/?q=tromso%20havn%20e");
  await comesToSay(page, "No document has all of this");
  await comesToSay(page, "1 attachment");
  expect(await page.getByText("Nothing found").count()).toBe(0);
});

test("a file that is renamed while it is shown stays on the page", async () => {
  const peer = await lonePeer();
  await put(peer, "parts.zip");
  const page = await visit(peer, fileLink("parts.zip"));
  await button(page, "Download").waitFor();
  await peer.command("mv", "parts.zip", "spares.zip");
  await page.getByRole("heading", { name: "spares.zip" }).waitFor();
});

test("a caption has no backslash, and a move warns of its pictures", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "![IMG\\_0042.jpg](IMG_0042.jpg)\n");
  const page = await visit(peer, previewLink("log.md"));
  await page.getByRole("link", { name: "IMG_0042.jpg" }).waitFor();
  await button(page, "Rename").click();
  await comesToSay(page, "its pictures may not show in another folder");
});

test("a fetch can be cancelled", async () => {
  const { station, ship, link } = await stationAndShip();
  await ship.restartWith((settings) => `metered = true\n${settings.replace(/^metered.*/m, "")}`);
  await files(station).put("chart.zip", new Blob([Buffer.alloc(3_000_000, "chart")]));
  const state = async () => (await ship.ask<Attachments>("GET", "/files")).files[0]?.state;
  await expect.poll(state).toBe("on-request");
  link.isCut = true;
  const page = await visit(ship, fileLink("chart.zip"));
  await page.getByRole("button", { name: "Fetch" }).click();
  await button(page, "Cancel").click();
  await expect.poll(state).toBe("on-request");
});

test("a folder with one document comes back with its attachments in one step", async () => {
  const peer = await lonePeer();
  await peer.create("pump/manual.md", "Prime it.");
  await put(peer, "pump/parts.pdf");
  await peer.ask("DELETE", "/folders/pump");
  const page = await visit(peer, "#/trash");
  await button(page, "Restore a folder").click();
  await page.getByRole("dialog").getByRole("button", { name: "Restore" }).click();
  await comesToSay(page, "The trash is empty");
});

test("a protected folder offers no new document, and nothing to restore", async () => {
  const peer = await lonePeer();
  await peer.create("sms/old.md", "Old.");
  await peer.create("sms/air.md", "Test the air.");
  await peer.ask("DELETE", docPath("sms/old.md"));
  const profile = await profileWith(peer, { protected: ["sms"] });
  const [list, trash] = [await visit(peer, folderLink("sms"), profile), await visit(peer, "#/trash", profile)];
  await comesToSay(list, "air.md");
  await comesToSay(trash, "sms/old.md");
  expect([await button(list, "New document").count(), await button(trash, "Restore").count()]).toEqual([0, 0]);
});

test("at 390 px the disputed word of a long line is in view", async () => {
  const [peer, start] = [await lonePeer(), "WARM THE WHOLE MANIFOLD WELL, WATCH THE MAIN GAUGE, AND WIND IT UP TO "];
  await peer.create("log.md", `${start}45 psi.`);
  const { version } = await peer.ask<Snapshot>("GET", docPath("log.md"));
  const passages = [{ after: null, before: null, was: `${start}45 psi.`, text: "a", rival: "b" }];
  await peer.ask("POST", `${docPath("log.md")}/edits`, { id: "x", base: version, patches: [[0, 0, "So "]], passages });
  const profile = await newProfile(NARROW);
  await profile.route("**/v1/conflicts*", async (route) => {
    const [first] = await (await route.fetch()).json();
    await route.fulfill({ json: [{ ...first, text: "5548", context: [start + start, " psi."] }] });
  });
  const page = await visit(peer, docLink("log.md"), profile);
  const [box, mark] = [page.locator(".merged .wording"), page.locator(".merged mark")];
  const [outer, inner] = [(await box.boundingBox())!, (await mark.boundingBox())!];
  expect([inner.y >= outer.y, inner.y + inner.height <= outer.y + outer.height]).toEqual([true, true]);
});
