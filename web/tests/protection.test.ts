// A protected folder, from the operator's page and from a ship's.

import { expect, test } from "vitest";
import { folderLink } from "../src/route";
import { comesToSay, isUsable, openDoc, visit } from "./support/browser";
import { stationAndShip } from "./support/fleet";

test("an operator protects a folder, which locks a ship's open editor until that is ended", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("sms/air.md", "Test the air.");
  await ship.comesToShow("sms/air.md", "Test the air.");
  const [office, aboard] = [await visit(station, folderLink("sms")), await openDoc(ship, "sms/air.md")];
  await office.getByRole("button", { name: "Protect" }).click();
  await office.getByLabel("rothera").check();
  await isUsable(office);
  await office.getByRole("button", { name: "Save" }).click();
  await comesToSay(office, "Only rothera may change sms/");
  await office.setViewportSize({ width: 900, height: 600 });
  await office.getByRole("link", { name: "Trash" }).click({ trial: true });
  await comesToSay(aboard, /^Protected$/);
  await aboard.locator('.cm-content[aria-readonly="true"]').press("x");

  await office.getByRole("button", { name: "Editors" }).click();
  await office.getByLabel("rothera").uncheck();
  await office.getByRole("button", { name: "Save" }).click();
  await aboard.locator(".cm-content:not([aria-readonly])").press("!");
  await expect.poll(() => station.text("sms/air.md")).toBe("Test the air.!");
});
