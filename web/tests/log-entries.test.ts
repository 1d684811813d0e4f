// Entries that people add to a log while they are apart.

import { expect, test } from "vitest";
import { openDoc } from "./support/browser";
import { stationAndShip } from "./support/fleet";

const DOC = "log.md";

test.each([
  ["ada", "bo"],
  ["bo", "ada"],
])("an entry of %s's that an outage interrupts stays apart from %s's", async (writer, colleague) => {
  const { station, ship, link } = await stationAndShip();
  const peers = writer === "ada" ? [station, ship] : [ship, station];
  const comesToRest = async () => {
    for (const peer of peers) await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
  };
  await station.create(DOC, "Day 1.\n");
  await comesToRest();
  const [first, second] = [await openDoc(peers[0], DOC), await openDoc(peers[1], DOC)];
  await first.keyboard.press("F2");
  await first.keyboard.type("Pack ice is");
  await expect.poll(() => second.locator(".cm-content").textContent()).toContain("Pack ice is");

  link.isCut = true;
  await first.keyboard.type(" closing.");
  await second.keyboard.press("F2");
  await second.keyboard.type("Runway is open.");
  await expect.poll(() => peers[0].text(DOC)).toContain("closing.");
  await expect.poll(() => peers[1].text(DOC)).toContain("open.");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  link.isCut = false;
  await comesToRest();

  const log = `Day 1.\n\n## ${writer}\n\nPack ice is closing.\n\n## ${colleague}\n\nRunway is open.\n`;
  for (const peer of peers) {
    await expect.poll(async () => (await peer.text(DOC)).replace(/\d{4}-.* UTC, /g, "")).toBe(log);
    expect(await peer.ask("GET", "/conflicts")).toEqual([]);
  }
});
