// One list has all that waits for a person, and Fleet opens with the sites.

import { expect, test } from "vitest";
import type { Status } from "../src/peer/types";
import { comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

test("one tab leads to losses, reports, conflicts and crossed renames, and fits the smallest phone", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile({ viewport: { width: 320, height: 568 } })];
  const status: Status = { ...(await peer.status()), conflicts: 2, collisions: 1, losses: 3, reorderings: 1 };
  const conflict = { doc: "ice/plan.md", after: null, sides: [] };
  const collision = { name: "a.md", identity: "a.md", kind: "renamed-twice", others: ["b.md"], detail: "Two names." };
  await profile.route("**/v1/status*", (route) => route.fulfill({ json: status }));
  await profile.route("**/v1/conflicts*", (route) => route.fulfill({ json: [conflict, conflict] }));
  await profile.route("**/v1/collisions", (route) => route.fulfill({ json: [collision] }));
  const page = await visit(peer, "#/", profile);
  await page.getByRole("link", { name: "attention 5" }).click();
  await comesToSay(page, "2 conflicts");
  await page.getByRole("button", { name: "Call it b.md" }).waitFor();
  const links = await page.locator("main li a").evaluateAll((all) => all.map((it) => it.getAttribute("href")));
  expect(links).toEqual(["#/losses", "#/report", "#/doc?name=ice%2Fplan.md", "#/doc?name=a.md"]);
  expect(await page.locator("nav").evaluate((it) => it.getBoundingClientRect().x + it.scrollWidth)).toBeLessThan(320);
  await isUsable(page);
});

test("Fleet opens with the sites, and shows markers and epochs only on request", async () => {
  const page = await visit(await lonePeer(), "#/fleet");
  await comesToSay(page, "1 of 1 in contact");
  expect(await page.locator("main h2").first().innerText()).toMatch(/^Sites/);
  expect(await page.locator("main").innerText()).not.toMatch(/marker|epoch/i);
  await page.getByText("Details").click();
  await page.getByRole("heading", { name: "Epochs" }).waitFor();
  await isUsable(page);
});
