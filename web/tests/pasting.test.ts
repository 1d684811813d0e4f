import { expect, test } from "vitest";
import { comesToShow, openDoc } from "./support/browser";
import { stationAndShip } from "./support/fleet";

const DOC = "manuals/pump.md";
const steps = (first: string, idle: number) => `${first} valve three.\nCheck the oil.\nSet the idle to ${idle}.\n`;

test("a paste over the whole text leaves a delete that it had not seen, and can be undone", async () => {
  const { station, ship, link } = await stationAndShip();
  await station.create(DOC, steps("Never open", 700));
  await expect.poll(async () => (await station.status()).reach).toBe("everyone");
  const page = await openDoc(ship, DOC);
  link.isCut = true;
  await station.edit(DOC, [0, 6, ""]);
  await page.evaluate((text) => navigator.clipboard.writeText(text), steps("Never open", 750));
  for (const key of ["Control+a", "Control+v"]) await page.keyboard.press(key);
  await ship.comesToShow(DOC, steps("Never open", 750));
  link.isCut = false;
  await station.comesToShow(DOC, steps("open", 750));
  await comesToShow(page, steps("open", 750));
  await page.keyboard.press("Control+z");
  await station.comesToShow(DOC, steps("open", 700));
});
