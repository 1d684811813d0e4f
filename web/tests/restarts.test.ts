import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { becomesSaved, comesToSay, comesToShow, newProfile, openDoc, visit } from "./support/browser";
import { Chance } from "./support/chance";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "log.md";

test("a peer is killed again and again in mid-typing, under load, and every key arrives once", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "|");
  const page = await openDoc(peer, DOC);
  const chance = new Chance(1);
  let isKilling = true;
  let typed = "";
  let whales = 0;

  async function type() {
    for (let count = 0; isKilling; count++) {
      await page.keyboard.type(`${count}x~`);
      await page.keyboard.press("Backspace");
      typed += `${count}x`;
    }
  }
  async function script() {
    while (isKilling) {
      const edit = { id: `whale-${whales++}`, patches: [[0, 0, "🐳"]] };
      await expect.poll(() => peer.ask("POST", `/docs/${DOC}/edits`, edit)).toBeDefined();
      await sleep(20);
    }
  }
  async function kill() {
    for (let kills = 0; kills < 8; kills++) {
      // Only once the page is writing to this very process does the kill fall in the middle of an edit.
      const typedSoFar = typed;
      await expect.poll(() => peer.text(DOC)).toContain(`|${typedSoFar}`);
      await sleep(chance.below(200));
      await peer.kill();
      await sleep(chance.below(300));
      await peer.start();
    }
    isKilling = false;
  }
  await Promise.all([type(), script(), kill()]);

  await becomesSaved(page);
  expect(await peer.text(DOC)).toBe(`${"🐳".repeat(whales)}|${typed}`);
  await comesToShow(page, await peer.text(DOC));
});

test("while the peer is down the page says so, and undo works across its restart", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Calm.");
  const page = await openDoc(peer, DOC);
  await peer.kill();
  await page.keyboard.insertText(" Gale later.");
  await comesToSay(page, "Not yet saved");
  await comesToSay(page, "Driftline is not running");
  await peer.start();
  await peer.comesToShow(DOC, "Calm. Gale later.");
  await page.keyboard.press("ControlOrMeta+z");
  await peer.comesToShow(DOC, "Calm.");
});

test.each(["was lost", "landed"])("a closed tab's typing arrives once, when its last edit %s", async (fate) => {
  const peer = await lonePeer();
  await peer.create(DOC, "Wind:");
  const profile = await newProfile();
  const page = await openDoc(peer, DOC, profile);
  peer.freeze();
  await page.keyboard.type("!40 kn 🌬");
  await comesToSay(page, "Not yet saved");
  await page.close();
  if (fate === "landed") {
    peer.thaw();
    await peer.comesToShow(DOC, "Wind:!");
  }
  await peer.kill();
  await peer.start();
  await peer.edit(DOC, [0, 0, "Noon. "]);

  const tabs = await Promise.all([visit(peer, "#/", profile), visit(peer, "#/fleet", profile)]);
  await peer.comesToShow(DOC, "Noon. Wind:!40 kn 🌬");
  await tabs[0].waitForFunction(() => !Object.keys(localStorage).some((key) => key.includes("draft")));
  expect(await peer.text(DOC)).toBe("Noon. Wind:!40 kn 🌬");
});

test("typing is kept when its user leaves the document, and no other tab takes it meanwhile", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "");
  const profile = await newProfile();
  await visit(peer, "#/", profile);
  const page = await openDoc(peer, DOC, profile);
  await peer.kill();
  await page.keyboard.type("Seals on the floe.");
  await page.getByRole("link", { name: "Fleet" }).click();
  await comesToSay(page, "Not yet saved");
  await peer.start();
  await becomesSaved(page);
  expect(await peer.text(DOC)).toBe("Seals on the floe.\n");
});

test("a peer that hangs is noticed, and so is its recovery", async () => {
  const { ship } = await stationAndShip();
  await ship.create(DOC, "Runway open.");
  const page = await openDoc(ship, DOC);
  const warning = page.getByText("May be out of date");
  await warning.waitFor({ state: "detached" });
  ship.freeze();
  await warning.waitFor();
  await comesToSay(page, "not answering");
  ship.thaw();
  await warning.waitFor({ state: "detached" });
});

test("an edit that only one laptop has is not said to be held by everyone", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Calm.");
  expect((await peer.status()).reach).toBe("everyone");
  const page = await visit(peer);
  expect(await page.locator(".save-state").textContent()).toBe("Saved on this laptop");
});
