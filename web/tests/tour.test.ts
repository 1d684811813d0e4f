import { expect, test } from "vitest";
import { newProfile } from "./support/browser";
import { openTour, takeStep } from "./support/demo";

test("the demo's tour shows a removal and a return, by its buttons alone", async () => {
  const page = await openTour(await newProfile());
  const [station, ship] = ["The station", "The ship"].map((title) => page.frameLocator(`[title="${title}"]`));
  await ship.getByText("Launch the glider").waitFor();
  await takeStep(page, "Cut the ship’s link");
  await ship.getByText("May be out of date").waitFor();
  await takeStep(page, "Make those edits");
  await ship.getByText("battery is flat").waitFor();
  await station.getByText("Launch the glider").waitFor({ state: "detached" });
  await takeStep(page, "Remove the ship");
  await takeStep(page, "Bring the ship back");
  await station.getByText("battery is flat").waitFor();
  await takeStep(page, "Show the ship’s report");
  expect(await ship.locator(".passage.moved mark").textContent()).toContain("battery is flat");
  expect(await ship.locator(".passage.kept mark").textContent()).toContain("humpbacks");
});
