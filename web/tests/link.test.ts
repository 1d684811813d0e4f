import { expect, test } from "vitest";
import type { Usage } from "../src/peer/types";
import { comesToSay, isUsable, visit } from "./support/browser";
import { stationAndShip } from "./support/fleet";

test("the link is paused and resumed, and given a budget and a schedule", async () => {
  const { station, ship } = await stationAndShip();
  const usage = () => ship.ask<Usage>("GET", "/usage");
  const page = await visit(ship, "#/link");
  await page.getByRole("button", { name: "Pause" }).click();
  await page.getByRole("button", { name: "Resume" }).dispatchEvent("click", { detail: 2 });
  await comesToSay(page, "The link is paused. Keep writing");
  await comesToSay(page, "It goes on after you press Resume");
  await comesToSay(page, "Only here");
  expect(await page.getByText("You can go on writing").count()).toBe(1);
  await ship.create("log", "Written in silence.");
  await page.getByRole("button", { name: "Resume" }).click();
  await station.comesToShow("log", "Written in silence.");

  await page.getByLabel("Megabytes a month").fill("lots");
  await page.getByRole("button", { name: "Save the budget" }).click();
  await comesToSay(page, "Write a number of megabytes");
  await page.getByLabel("Megabytes a month").fill("200");
  await page.getByRole("button", { name: "Save the budget" }).click();
  await comesToSay(page, "of 200 MB");
  await comesToSay(page, "The budget is saved");
  expect(await page.locator(":focus").allTextContents()).toEqual(["Save the budget"]);

  await page.getByLabel("Times of day").fill("mornings");
  await page.getByRole("button", { name: "Save the schedule" }).click();
  await comesToSay(page, '"mornings" is not a window');
  await page.getByLabel("Times of day").fill("0:00 - 12:00, 12:00-24:00");
  await page.getByRole("button", { name: "Save the schedule" }).click();
  await expect.poll(async () => (await usage()).schedule).toEqual(["00:00-12:00", "12:00-24:00"]);
  await isUsable(page);
});

test("the link is not called healthy in an outage, or on a retired laptop", async () => {
  const { station, ship, link } = await stationAndShip();
  const page = await visit(ship, "#/link");
  await comesToSay(page, "The link is in use");
  link.isCut = true;
  await comesToSay(page, "There is no contact with another site");
  await comesToSay(page, "Only here");
  expect(await page.locator("main .dot.well").count()).toBe(0);
  await station.command("retire", "bo");
  link.isCut = false;
  await comesToSay(page, "This laptop is not syncing with the fleet");
  await comesToSay(page, "Only here");
});

test("a paused site that is out of budget is promised no contact", async () => {
  const { ship } = await stationAndShip();
  await ship.ask("PUT", "/budget", { bytes: 1 });
  await ship.ask("POST", "/pause");
  const page = await visit(ship, "#/link");
  await comesToSay(page, "It stays silent even after you press Resume, as this site is out of budget");
  expect(await page.locator("body").innerText()).not.toContain("once a day at most");
});
