import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, isUsable, newProfile, PHONE } from "./support/browser";
import { openTour, startDemo, takeStep } from "./support/demo";
import { freePort } from "./support/fleet";

const laptops = (page: Page) => ["The station", "The ship"].map((title) => page.frameLocator(`[title="${title}"]`));

/** From the step at which the ship is offline. */
async function followTheStory(page: Page, betweenSteps: () => Promise<unknown> = async () => {}) {
  const [station, ship] = laptops(page);
  await ship.getByText("May be out of date").waitFor();
  await takeStep(page, "Make those edits");
  await ship.getByText("battery is flat").waitFor();
  await station.getByText("from the ice edge").waitFor({ state: "detached" });
  await comesToSay(page, "Cleanup waits for the ship");
  await betweenSteps();
  await takeStep(page, "Remove the ship");
  await takeStep(page, "Bring the ship back");
  await station.getByText("battery is flat").waitFor();
  await betweenSteps();
  await takeStep(page, "Look at the pressure");
  for (const laptop of [station, ship])
    await expect
      .poll(() => laptop.locator(".conflict .wording").allTextContents())
      .toEqual(["55", "48", "- Set the fuel pump to 58 psi."]);
  await isUsable(page);
  await takeStep(page, "Settle it as the station had it");
  await ship.getByText("fuel pump to 48 psi").waitFor();
  await ship.locator(".conflict").waitFor({ state: "detached" });
  await takeStep(page, "Show the ship’s report");
  const report = ship.locator(".report section").first();
  expect(await report.locator(".passage.moved mark").textContent()).toContain("battery is flat");
  expect(await report.locator(".passage.kept mark").textContent()).toContain("humpbacks");
}

test("the demo's tour shows a removal and a return, by its buttons alone", async () => {
  const page = await openTour(await newProfile());
  const [, ship] = laptops(page);
  await ship.getByText("Launch the glider").waitFor();
  await takeStep(page, "Cut the ship’s link");
  await followTheStory(page);

  await page.setViewportSize(PHONE.viewport);
  await takeStep(page, "Start again");
  await ship.getByText("Launch the glider").click();
  expect(await ship.getByText("battery is flat").count()).toBe(0);
  await isUsable(page);
});

test("its story holds through typing, Restore, double clicks and reloads", async () => {
  const page = await openTour(await newProfile());
  const [station, ship] = laptops(page);
  await takeStep(page, "Cut the ship’s link");
  await takeStep(page, "Restore the link");
  await takeStep(page, "Cut the ship’s link");
  await takeStep(page, "Make those edits");
  await comesToSay(page, "Cleanup waits for the ship");
  await takeStep(page, "Restore the link");
  await takeStep(page, "Start again");

  for (const laptop of [station, ship]) await laptop.getByRole("textbox", { name: "plans/day-2.md" }).waitFor();
  await station.getByText("Launch the glider").click();
  await page.keyboard.type(" Or later.");
  await page.getByRole("button", { name: "Cut the ship’s link" }).click();
  await page.getByRole("button", { name: "Make those edits" }).dispatchEvent("click", { detail: 2 });
  await followTheStory(page, () => page.reload());
});

test.each(["Rename", "Delete"])("its story holds if the visitor tries %s on the plan", async (tool) => {
  const page = await openTour(await newProfile());
  const [station] = laptops(page);
  await takeStep(page, "Cut the ship’s link");
  await station.getByText("9 of 12 members").waitFor();
  await station.getByRole("button", { name: tool }).click();
  if (tool === "Rename") await station.getByLabel("New name").fill("tomorrow.md");
  await station
    .getByRole("dialog")
    .getByRole("button", { name: /Rename|trash/ })
    .click();
  await followTheStory(page);
});

test("it tells of no conflict if the visitor has changed the pressure, and follows a restarted demo", async () => {
  const port = await freePort();
  const first = await startDemo(port);
  const page = await openTour(await newProfile(), first.address);
  const [station, ship] = laptops(page);
  await station.getByText("fuel pump").click();
  for (const key of ["End", ...Array(5).fill("ArrowLeft"), "Backspace", "0"]) await page.keyboard.press(key);
  await ship.getByText("to 40 psi").waitFor();
  await takeStep(page, "Cut the ship’s link");
  await takeStep(page, "Make those edits");
  await comesToSay(page, "You have taken the story another way");

  await first.end();
  await page.goto((await startDemo(port)).address);
  await comesToSay(page, "Two laptops, one document");
  await ship.getByText("to 45 psi").waitFor();
});

test("it goes on when the visitor settles the conflict, and another browser gets a new plan", async () => {
  const { address } = await startDemo();
  const page = await openTour(await newProfile(), address);
  for (const step of [
    "Cut the ship’s link",
    "Make those edits",
    "Remove the ship",
    "Bring the ship back",
    "Look at the",
  ])
    await takeStep(page, step);
  await laptops(page)[0].getByRole("button", { name: "Use this wording" }).first().click();
  await laptops(page)[0].getByRole("button", { name: "Apply" }).click();
  await comesToSay(page, "One choice settles it");
  const [station] = laptops(await openTour(await newProfile(), address));
  await station.getByText("to 45 psi").waitFor();
});
