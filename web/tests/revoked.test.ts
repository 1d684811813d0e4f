import { expect, test } from "vitest";
import { comesToSay, visit } from "./support/browser";
import { shipmate, stationAndShip } from "./support/fleet";

const LOG = "Day 1. Left port.";

/** The laptop `cy` is lost at sea, and only `bo` has its log. */
async function withALostLaptop() {
  const { station, ship, link } = await stationAndShip();
  const lost = await shipmate(station, ship);
  await station.create("orders", "Sail.");
  await lost.comesToShow("orders", "Sail.");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(3);
  link.isCut = true;
  await lost.create("voyage", LOG);
  await ship.comesToShow("voyage", LOG);
  await lost.kill();
  return { station, ship, link };
}

test("the page tells the operator what a revocation took out, and brings it back", async () => {
  const { station, ship, link } = await withALostLaptop();
  const page = await visit(station, "#/fleet");
  await page.locator("button.site", { hasText: "aurora" }).click();
  await page.getByRole("button", { name: "Revoke cy" }).click();
  await comesToSay(page, "are taken out of every document");
  await page.getByRole("button", { name: "Revoke", exact: true }).click();
  await expect.poll(async () => (await station.status()).member_count).toBe(2);
  link.isCut = false;
  const home = await visit(station);
  await home.getByRole("link", { name: "See what went" }).click();
  await comesToSay(home, "voyage: adds 17 characters. Kept by bo.");
  const report = await visit(ship, "#/report");
  await comesToSay(report, "This text is not in the document.");
  await home.getByRole("button", { name: "Bring back…" }).click();
  await home.getByRole("button", { name: "Bring back", exact: true }).click();
  await station.comesToShow("voyage", LOG);
  await home.getByRole("heading", { name: "Taken out when cy was revoked" }).waitFor({ state: "detached" });
  await comesToSay(report, "This text has been brought back");
  expect(await report.getByRole("button", { name: /^Add / }).count()).toBe(0);
  expect(await ship.command("reports")).toContain("brought back");
});

test("so do the commands", async () => {
  const { station, ship, link } = await withALostLaptop();
  expect(await ship.command("revoke", "cy", "--preview")).toContain("has such edits in voyage.");
  await station.command("revoke", "cy");
  link.isCut = false;
  await expect.poll(() => station.command("status")).toContain("Revoking cy took edits out of voyage.");
  expect(await station.command("revoked-edits")).toMatch(/cy +voyage +17 characters +0 characters +bo +taken out\n/);
  await expect(station.command("revoked-edits", "bring-back", "cy", "orders")).rejects.toThrow("no undecided edit");
  await expect(ship.command("revoked-edits", "bring-back", "cy")).rejects.toThrow("operator");
  await station.command("revoked-edits", "bring-back", "cy");
  await station.comesToShow("voyage", LOG);
  await expect.poll(() => station.command("revoked-edits")).toContain("No edits");
});
