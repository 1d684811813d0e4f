// What the conflict panel offers after restores, log entries and choices that were made apart.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Conflict } from "../src/peer/types";
import { previewLink } from "../src/route";
import { comesToSay, comesToShow, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { type Peer, stationAndShip } from "./support/fleet";

const DOC = "log.md";
const conflicts = (peer: Peer) => peer.ask<Conflict[]>("GET", "/conflicts");
const sides = async (peer: Peer) => (await conflicts(peer)).map((it) => it.sides.map(({ had }) => had).sort());

async function sharing(text: string) {
  const { station, ship, link } = await stationAndShip();
  const comesToRest = async () => {
    for (const peer of [station, ship]) await expect.poll(async () => (await peer.status()).reach).toBe("everyone");
  };
  await station.create(DOC, text);
  await comesToRest();
  const apart = async (meanwhile: () => Promise<void>) => {
    link.isCut = true;
    await meanwhile();
    await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
    link.isCut = false;
    await comesToRest();
  };
  return { station, ship, apart };
}

async function with58Psi() {
  const fleet = await sharing("Set 45 psi.");
  await fleet.apart(async () => {
    await fleet.ship.edit(DOC, [4, 1, "5"]);
    await fleet.station.edit(DOC, [5, 1, "8"]);
  });
  for (const peer of [fleet.station, fleet.ship]) await expect.poll(() => sides(peer)).toEqual([["48", "55"]]);
  return fleet;
}

/** In two patches, so that all of `old` is typed anew. */
async function change(peer: Peer, old: string, text: string) {
  const at = (await peer.text(DOC)).indexOf(old);
  await peer.edit(DOC, [at, old.length, ""], [at, 0, text]);
}

async function withHoursAndSeconds(more = "") {
  const fleet = await sharing("Run it for ten minutes.");
  await fleet.apart(async () => {
    await change(fleet.station, "minutes", "hours");
    if (more) await fleet.station.edit(DOC, ["Run it for ten hours.".length, 0, more]);
    await change(fleet.ship, "minutes", "seconds");
  });
  await expect.poll(async () => (await sides(fleet.station))[0]?.length).toBe(2);
  return { ...fleet, page: await openDoc(fleet.station, DOC) };
}

/** Returns what was struck out. */
async function choose(page: Page, author: string): Promise<string[]> {
  await page.getByRole("button", { name: `Use this wording, ${author}’s` }).click();
  await page.locator(".confirmation .primary[aria-disabled=false]").waitFor();
  const struck = await page.locator(".result del").allTextContents();
  await page.getByRole("button", { name: "Apply" }).click();
  return struck;
}

test("a choice keeps a sentence that was added later, and asks again if that comes meanwhile", async () => {
  const { station, ship, page } = await withHoursAndSeconds();
  await page.getByRole("button", { name: "Use this wording, ada’s" }).click();
  const garbled = await ship.text(DOC);
  await ship.edit(DOC, [garbled.length, 0, " Never leave it unattended."]);
  await comesToSay(page, "The passage has changed since you chose");
  await isUsable(page);
  expect(await station.text(DOC)).toBe(`${garbled} Never leave it unattended.`);
  await page.getByRole("button", { name: "Cancel" }).click();
  expect(await choose(page, "ada")).toEqual([garbled.split(" ").at(-1)]);
  await ship.comesToShow(DOC, "Run it for ten hours. Never leave it unattended.");
});

test("choosing one word keeps a section that only the other side wrote", async () => {
  const section = "\n4. Check the oil.\n5. Stop it.\n\n## Safety\n\nNever refuel while it runs.";
  const { ship, page } = await withHoursAndSeconds(section);
  await choose(page, "bo");
  await ship.comesToShow(DOC, `Run it for ten seconds.${section}`);
});

test("a choice keeps a line that was added inside the conflict, as a colleague has corrected it", async () => {
  const { station, ship, apart } = await sharing("Start\nOpen valve 1.\nWait 2 minutes.\nEnd\n");
  await apart(async () => {
    await change(station, "Open valve 1.\nWait 2 minutes.\n", "Open valve 3.\nWait 4 minutes.\n");
    await change(ship, "Open valve 1.\nWait 2 minutes.\n", "Open valve 5.\nWait 6 minutes.\n");
  });
  await expect.poll(async () => (await sides(station))[0]?.length).toBe(2);
  await station.edit(DOC, [(await station.text(DOC)).indexOf("Wait 4"), 0, "Wear ear plugs.\n"]);
  await expect.poll(() => ship.text(DOC)).toContain("plugs");
  await change(ship, "plugs", "muffs");
  await expect.poll(() => station.text(DOC)).toContain("muffs");
  await choose(await openDoc(station, DOC), "ada");
  await ship.comesToShow(DOC, "Start\nOpen valve 3.\nWear ear muffs.\nWait 4 minutes.\nEnd\n");
});

test("an undo that would delete a colleague's later correction is refused, and says so", async () => {
  const { station, ship, page } = await withHoursAndSeconds();
  await choose(page, "ada");
  await ship.comesToShow(DOC, "Run it for ten hours.");
  await change(ship, "hours", "days");
  await comesToShow(page, "Run it for ten days.");
  await page.keyboard.press("ControlOrMeta+z");
  await comesToSay(page, "Not undone");
  expect(await station.text(DOC)).toBe("Run it for ten days.");
});

test("an Apply that is refused says so, though its conflict has gone", async () => {
  const { station, ship } = await with58Psi();
  const page = await openDoc(station, DOC);
  await page.getByRole("button", { name: "Use this wording, ada’s" }).click();
  await page.locator(".confirmation .primary[aria-disabled=false]").waitFor();
  await page.route("**/settle", async (route) => {
    await ship.ask("POST", `/conflicts/${(await conflicts(ship))[0].id}/settle`, {});
    await expect.poll(() => conflicts(station)).toEqual([]);
    await route.continue();
  });
  await page.getByRole("button", { name: "Apply" }).click();
  await comesToSay(page, "Your choice was not applied");
  expect(await station.text(DOC)).toBe("Set 58 psi.");
});

test("Ctrl Z undoes a settlement in the preview", async () => {
  const { station } = await with58Psi();
  const page = await visit(station, previewLink(DOC));
  await choose(page, "ada");
  await station.comesToShow(DOC, "Set 48 psi.");
  await page.locator(".conflict-panel").waitFor({ state: "detached" });
  await page.keyboard.press("ControlOrMeta+z");
  await station.comesToShow(DOC, "Set 58 psi.");
  await expect.poll(() => sides(station)).toEqual([["48", "55"]]);
});

test("on a small phone, Keep and Edit are in view under long wordings", async () => {
  const steps = (psi: number) => Array.from({ length: 9 }, (_, step) => `Set valve ${step} to ${psi} psi.\n`).join("");
  const { station, ship, apart } = await sharing(`Pump\n${steps(45)}End\n`);
  await apart(async () => {
    await change(station, steps(45), steps(48));
    await change(ship, steps(45), steps(55));
  });
  await expect.poll(async () => (await sides(station))[0]?.length).toBe(2);
  const page = await openDoc(station, DOC, await newProfile({ ...PHONE, viewport: { width: 360, height: 640 } }));
  const panel = (await page.locator(".conflict-panel").boundingBox())!;
  for (const name of ["Keep it as it reads", "Edit the passage"]) {
    const { y, height } = (await page.getByRole("button", { name }).boundingBox())!;
    expect(y + height).toBeLessThanOrEqual(Math.min(640, panel.y + panel.height));
  }
});

test("a side that knows one line of a manual that was pasted anew cannot be chosen", async () => {
  const manual = Array.from({ length: 30 }, (_, step) => `Turn valve ${step} by hand.\n`).join("");
  const { station, ship, apart } = await sharing(manual);
  await apart(async () => {
    await ship.edit(DOC, [manual.indexOf("9") + 1, 0, " or 4"]);
    await station.edit(DOC, [0, manual.length, ""], [0, 0, manual]);
  });
  const page = await openDoc(station, DOC);
  await comesToSay(page, "bo had, in part");
  expect(await page.getByRole("button", { name: "Use this wording, bo’s" }).count()).toBe(0);
});

test("a side has nothing that a colleague went on to type in mid-sentence", async () => {
  const log = "## ada\n\nWind is rising to";
  const { station, ship, apart } = await sharing(log);
  await apart(async () => {
    await station.edit(DOC, [log.length, 0, " 40 knots."]);
    await ship.edit(DOC, [0, 0, "Log\n\n"]);
    await ship.edit(DOC, [log.length + 5, 0, "\n\n## bo\n\nShip entry."]);
  });
  const page = await openDoc(station, DOC);
  const side = page.locator(".conflict dl > div", { hasText: "bo had" });
  await expect.poll(() => side.textContent()).toContain("Ship entry.");
  expect(await side.textContent()).not.toContain("knots");
});

test("Keep and Use this, chosen apart, are a new conflict", async () => {
  const { station, ship, apart } = await with58Psi();
  const [ashore, aboard] = [await openDoc(station, DOC), await openDoc(ship, DOC)];
  await apart(async () => {
    await ashore.getByRole("button", { name: "Keep it as it reads" }).click();
    await aboard.getByRole("button", { name: "Use this wording, bo’s" }).click();
    await aboard.getByRole("button", { name: "Apply" }).click();
    for (const peer of [station, ship]) await expect.poll(() => sides(peer)).toEqual([]);
  });
  await expect.poll(() => sides(station)).toEqual([["55", "58"]]);
  await comesToSay(ashore, "bo had");
});

test("a correction by hand leaves both wordings in the panel, and no choice that would undo it", async () => {
  const { station } = await with58Psi();
  const page = await openDoc(station, DOC);
  for (const key of [...Array<string>(5).fill("ArrowLeft"), "Backspace", "2"]) await page.keyboard.press(key);
  await station.comesToShow(DOC, "Set 52 psi.");
  await expect.poll(() => page.locator(".conflict mark").textContent()).toBe("52");
  await expect.poll(() => page.locator(".conflict dl").textContent()).toMatch(/ada had.*48/);
  expect(await page.locator(".conflict dl").textContent()).toMatch(/bo had.*55/);
  expect(await page.getByRole("button", { name: "Use this wording" }).count()).toBe(0);
  await page.getByRole("button", { name: "Keep it as it reads" }).click();
  await expect.poll(() => sides(station)).toEqual([]);
  await comesToShow(page, "Set 52 psi.");
});

test("the preview marks both versions of a step, though the conflict begins far above them", async () => {
  const steps = (minutes: number, limit: string) => `2. Vent for ${minutes} minutes.\n3. Oxygen above ${limit} %.\n`;
  const [old, revised] = [
    `Revision 5\n\n1. Tell the bridge.\n${steps(30, "19.5")}`,
    `Revision 6\n\n1. Tell the bridge.\n${steps(60, "20.9")}`,
  ];
  const { station, ship, apart } = await sharing(`${old}4. Enter.\n`);
  await apart(async () => {
    await change(station, old, revised);
    await change(ship, "3. Oxygen above 19.5 %.\n", "3. Oxygen above 20.0 %.\n");
  });
  const page = await visit(station, previewLink(DOC));
  await expect
    .poll(() => page.locator(".preview [data-conflict]").allTextContents())
    .toEqual(expect.arrayContaining(["Revision 6", "Oxygen above 20.9 %.", "Oxygen above 20.0 %."]));
});

test("a wording that is being typed outlasts a rename of its document", async () => {
  const { station, ship } = await with58Psi();
  const page = await openDoc(station, DOC);
  await page.getByRole("button", { name: "Edit the passage" }).click();
  await page.getByLabel("How it should read").fill("52, by the plate");
  await ship.command("mv", DOC, "pump.md");
  await comesToSay(page, "pump.md");
  await ship.ask("POST", `/conflicts/${(await conflicts(ship))[0].id}/settle`, { text: "48" });
  await comesToSay(page, "Your wording was not saved");
  await comesToSay(page, "52, by the plate");
});

test("a box in which nothing was typed does not come back with a later conflict", async () => {
  const { station, ship, apart } = await with58Psi();
  const page = await openDoc(station, DOC);
  await page.getByRole("button", { name: "Edit the passage" }).click();
  await apart(async () => {
    const [{ id }] = await conflicts(ship);
    await ship.ask("POST", `/conflicts/${id}/settle`, { text: "48" });
    await station.ask("POST", `/conflicts/${id}/settle`, { text: "55" });
    await page.locator(".conflict").waitFor({ state: "detached" });
    await page.locator(".cm-content").focus();
  });
  await comesToSay(page, "bo had");
  expect(await page.getByLabel("How it should read").count()).toBe(0);
});

test.each([
  ["", 1],
  ["Day 1.\n", 0],
])("two entries that are begun apart after %j each stay whole", async (text, count) => {
  const { station, ship, apart } = await sharing(text);
  const pages = [await openDoc(station, DOC), await openDoc(ship, DOC)] as const;
  await apart(async () => {
    for (const page of pages) {
      await page.keyboard.press("F2");
      await page.keyboard.type("Swell 3 m.");
    }
    for (const peer of [station, ship]) await expect.poll(() => peer.text(DOC)).toContain("3 m.");
  });
  await expect.poll(() => station.text(DOC)).toMatch(/^## .*\n\nSwell 3 m\.\n+## .*\n\nSwell 3 m\.$/m);
  // Two first texts are a conflict if they were apart for long enough.
  expect((await conflicts(station)).length).toBeLessThanOrEqual(count);
});
