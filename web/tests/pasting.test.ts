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

test("so does one that changes thousands of lines", async () => {
  const { station, ship, link } = await stationAndShip();
  const valves = (psi: number) => Array.from({ length: 3000 }, (_, n) => `Valve ${n} takes ${psi} psi at most.\n`);
  const text = (psi: number, never: string) => valves(psi).toSpliced(2000, 0, `${never}\n`).join("");
  await station.create(DOC, text(45, "No"));
  await expect.poll(async () => (await station.status()).reach).toBe("everyone");
  const page = await openDoc(ship, DOC);
  link.isCut = true;
  const pasted = text(48, "No").replace("1999 takes 48 psi at most.", "1999 takes 48").replace("Valve 2000", "2000");
  await station.edit(DOC, [text(45, "No").indexOf("No\n"), 2, ""]);
  await page.evaluate((text) => navigator.clipboard.writeText(text), pasted);
  for (const key of ["Control+a", "Control+v"]) await page.keyboard.press(key);
  await ship.comesToShow(DOC, pasted);
  link.isCut = false;
  await station.comesToShow(DOC, pasted.replace("No\n", "\n"));
});
