import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, isUsable, visit } from "./support/browser";
import { stationAndShip } from "./support/fleet";

async function pack(page: Page): Promise<{ name: string; mimeType: string; buffer: Buffer }> {
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Pack", exact: true }).click();
  const file = await download;
  await comesToSay(page, "Packed 1 parcel");
  return { name: file.suggestedFilename(), mimeType: "text/plain", buffer: readFileSync(await file.path()) };
}

test("edits cross a cut link in parcels, as a file one way and as a mail the other", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create("log", "Calm.");
  await ship.comesToShow("log", "Calm.");
  link.isCut = true;
  await station.create("orders", "Turn north.");
  await ship.create("ice", "Thin ahead.");
  const [ashore, aboard] = [await visit(station, "#/link"), await visit(ship, "#/link")];

  await ashore.getByLabel("Kilobytes in each file").fill("0.1");
  await ashore.getByRole("button", { name: "Pack", exact: true }).click();
  await comesToSay(ashore, "takes at least");
  await ashore.getByLabel("Kilobytes in each file").fill("");
  const parcel = await pack(ashore);
  const chooser = aboard.waitForEvent("filechooser");
  await aboard.getByRole("button", { name: "Unpack" }).click();
  await (await chooser).setFiles([{ ...parcel, name: "a half.parcel", buffer: parcel.buffer.subarray(0, 99) }, parcel]);
  await comesToSay(aboard, "a half.parcel: the parcel is damaged or cut short");
  await comesToSay(aboard, "from ada at rothera: edits to");
  expect(await ship.text("orders")).toBe("Turn north.");

  await aboard.getByLabel("As text").check();
  await ashore.getByLabel("Or first paste a mail").fill(`Dear Ada,\n${(await pack(aboard)).buffer}\nBo`);
  await ashore.getByRole("button", { name: "Unpack" }).click();
  await comesToSay(ashore, "from bo at aurora: edits to ice");
  expect(await station.text("ice")).toBe("Thin ahead.");
  await comesToSay(ashore, "Heard from it");
  await isUsable(ashore);
});
