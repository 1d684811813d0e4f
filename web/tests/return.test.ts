import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Fleet, Reordering, Report, Status } from "../src/peer/types";
import { comesToSay, comesToShow, newProfile, openDoc, visit } from "./support/browser";
import { lonePeer, shipmate, stationAndShip } from "./support/fleet";

const DOC = "plan.md";
const PLAN = "Tide gauge at 08:00.\nGlider at 14:00.\nRadio at 20:00.";

const marked = (page: Page, kind: string) => page.locator(`.passage.${kind} mark`).allTextContents();

async function shipAtSea() {
  const fleet = await stationAndShip();
  await fleet.station.create(DOC, PLAN);
  await fleet.ship.comesToShow(DOC, PLAN);
  const page = await openDoc(fleet.ship, DOC, await newProfile({ permissions: ["clipboard-read", "clipboard-write"] }));
  fleet.link.isCut = true;
  return { ...fleet, page };
}

test("an operator removes a ship, which returns and is told where its edits went", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await page.keyboard.type(" Bring tea.");
  await page.keyboard.press("Home");
  await page.keyboard.press("ArrowLeft");
  await page.keyboard.type(" Battery flat.");
  await station.edit(DOC, [PLAN.indexOf("\nGlider"), "\nGlider at 14:00.".length, ""]);

  const operator = await visit(station, "#/fleet");
  await comesToSay(operator, "Cleanup is waiting for 1 member at aurora");
  await operator.getByText("Details").click();
  await comesToSay(operator, "17 markers");
  await operator.getByRole("button", { name: "Remove aurora" }).click();
  await comesToSay(operator, "This frees 17 markers");
  await operator.getByLabel("Reason").fill("beset in ice");
  await operator.keyboard.press("Enter");
  await comesToSay(operator, "ada removed bo: “beset in ice”");
  await expect.poll(async () => (await station.status()).markers).toBe(0);

  link.isCut = false;
  const merged = "Tide gauge at 08:00. Battery flat.\nRadio at 20:00. Bring tea.";
  await station.comesToShow(DOC, merged);
  await comesToShow(page, merged);
  await page.getByRole("link", { name: "See what became of your" }).click();
  await comesToSay(page, /ada removed this laptop \(“beset in ice”\)/);
  await expect.poll(() => marked(page, "moved")).toEqual([" Battery flat."]);
  expect(await marked(page, "kept")).toEqual([" Bring tea."]);

  await page.getByRole("button", { name: "Mark as read" }).click();
  await ship.edit(DOC, [0, 0, "Wind 40 kn.\n"]);
  await page.locator(".passage.moved").getByRole("link", { name: "Go there" }).click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe(" Battery flat.");
  await ship.edit(DOC, [0, 12, ""]);
  await comesToShow(page, merged);
  expect(await page.locator(".notice").allTextContents()).toEqual([]);
  for (const key of ["Delete", "Enter", "!"]) await page.keyboard.press(key);
  for (const peer of [ship, station]) await peer.comesToShow(DOC, merged.replace("flat.", "flat.!"));
});

test("the mark of a deleted line is never inside other text, though a line is added above it after cleanup", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await ship.edit(DOC, [PLAN.indexOf("Glider"), "Glider at 14:00.\n".length, ""]);
  await station.command("remove", "bo");
  link.isCut = false;
  const left = "Tide gauge at 08:00.\nRadio at 20:00.";
  await station.comesToShow(DOC, left);
  await comesToSay(page, "See what became of");
  for (const peer of [station, ship]) await expect.poll(async () => (await peer.status()).markers).toBe(0);
  await station.edit(DOC, [0, 0, "Wind 40 kn.\n"]);
  await ship.comesToShow(DOC, `Wind 40 kn.\n${left}`);
  await page.getByRole("link", { name: "See what became of" }).click();
  expect(await page.locator(".excerpt del").evaluate((mark) => mark.nextSibling!.textContent)).toBe("Radio at 20:00.");
  await page.getByRole("link", { name: "Go there" }).click();
  await page.locator(".cm-content:focus").pressSequentially("\n!");
  await ship.comesToShow(DOC, `Wind 40 kn.\n${left.replace("Radio", "!Radio")}`);
});

test("typing inside a line whose laptop is then revoked is put down to the revocation", async () => {
  const { station, ship, link } = await stationAndShip();
  const mate = await shipmate(station, ship);
  await station.create(DOC, "Day 1.\n");
  for (const peer of [ship, mate]) await peer.comesToShow(DOC, "Day 1.\n");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(3);
  link.isCut = true;
  await mate.edit(DOC, [7, 0, "Fuel is low."]);
  await ship.comesToShow(DOC, "Day 1.\nFuel is low.");
  await ship.edit(DOC, [15, 0, "very "]);
  await mate.kill();
  await station.command("revoke", "cy");
  link.isCut = false;
  await station.comesToShow(DOC, "Day 1.\nvery ");
  const page = await visit(ship, "#/report");
  await comesToSay(page, "a laptop that was then revoked");
  expect(await page.locator("main").innerText()).not.toContain("older copy");
});

test("a revoked laptop's user is told, and can copy what was refused", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await page.keyboard.type(" Bring tea.");
  await ship.comesToShow(DOC, `${PLAN} Bring tea.`);
  await station.command("revoke", "bo");
  link.isCut = false;
  await comesToSay(page, "access has been revoked");
  await page.getByRole("link", { name: "report", exact: true }).click();
  await page.locator(".passage.refused").getByRole("button", { name: "Copy" }).click();
  await comesToSay(page, "Copied");
  expect(await page.evaluate(() => navigator.clipboard.readText())).toBe(" Bring tea.");
  expect(await station.text(DOC)).toBe(PLAN);
});

test("where the council has lost its majority, the fleet view says so", async () => {
  const { station, link } = await stationAndShip(["ada", "bo"]);
  const operator = await visit(station, "#/fleet");
  link.isCut = true;
  await comesToSay(operator, "Cleanup is waiting for the council");
  await comesToSay(operator, "the council needs most of its voters, and there is no contact with bo");
  await comesToSay(operator, "driftline restore-council");
  link.isCut = false;
  await comesToSay(operator, "Nobody is holding up cleanup");
});

test("an operator retires a laptop from its site's list, and its user is told", async () => {
  const { station, link, page } = await shipAtSea();
  const operator = await visit(station, "#/fleet");
  await operator.locator("button.site", { hasText: "aurora" }).click();
  await operator.getByRole("button", { name: "Retire bo" }).click();
  await comesToSay(operator, "its name is free for another");
  await operator.getByLabel("Reason").fill("sold");
  await operator.keyboard.press("Enter");
  await operator.getByText("Details").dispatchEvent("click");
  await comesToSay(operator, "ada retired bo: “sold”");

  link.isCut = false;
  await comesToSay(page, "This laptop has been retired by ada");
});

test("a wait that needs a person is said above every page, with what to do", async () => {
  const { ship } = await stationAndShip();
  await ship.restartWith((settings) => settings.replace('name = "bo"', 'name = "ada"'));
  const page = await visit(ship);
  await comesToSay(page, "another peer is called ada");
  await page.locator(".notice code", { hasText: "driftline retire" }).waitFor();
});

test("the page names a member by its key, which no renaming changes", async () => {
  const { station, ship } = await stationAndShip();
  const { key } = await ship.status();
  const operator = await visit(station, "#/fleet");
  await operator.locator("button.site", { hasText: "aurora" }).click();
  await operator.getByRole("button", { name: "Revoke bo" }).click();
  await comesToSay(operator, "This frees");
  await ship.restartWith((settings) => settings.replace('name = "bo"', 'name = "thief"'));
  const member = async () => (await station.ask<Fleet>("GET", "/fleet")).members.find((it) => it.key === key)!;
  await expect.poll(async () => (await member()).name).toBe("thief");
  await operator.getByRole("button", { name: "Revoke", exact: true }).click();
  await expect.poll(async () => (await member()).standing).toBe("revoked");
});

/** A page whose peer seems to have one report, which the test can change. `rewrite` changes the fleet's history. */
async function withReport(rewrite = (fleet: Fleet) => fleet) {
  const peer = await lonePeer();
  await peer.create(DOC, "");
  const { ids } = await peer.ask<Report>("POST", `/docs/${DOC}/append`, { id: "one", text: "Calm." });
  const place = { position: 0, after: null, stretches: [[0, 5]], remains: [[0, "Calm."]] };
  const report = {
    id: "one",
    ids,
    doc: DOC,
    identity: (await peer.ask<{ identity: string }>("PUT", `/docs/${encodeURIComponent(DOC)}`)).identity,
    author: null,
    text: "Calm.",
    outcome: "exact",
    cause: "old-copy",
    provisional: false,
    ...place,
  };
  const [status, fleet] = [await peer.status(), rewrite(await peer.ask<Fleet>("GET", "/fleet"))];
  const profile = await newProfile();
  const reorderings: Reordering[] = [];
  const statusNow = (): Status => ({
    ...status,
    reports: 1,
    reorderings: reorderings.length,
    reports_digest: report.outcome,
    uptime_seconds: Date.now() / 1000,
  });
  await profile.route("**/v1/status*", (route) => route.fulfill({ json: statusNow() }));
  await profile.route("**/v1/reports", (route) => route.fulfill({ json: [report] }));
  await profile.route("**/v1/fleet", (route) => route.fulfill({ json: fleet }));
  await profile.route("**/v1/reorderings", (route) => route.fulfill({ json: reorderings }));
  return { peer, report, reorderings, open: (link: string) => visit(peer, link, profile) };
}

test("a provisional report is shown as such until it is settled", async () => {
  const { report, open } = await withReport();
  report.provisional = true;
  const tag = (await open("#/report")).getByText("Provisional", { exact: true });
  await tag.waitFor();
  report.provisional = false;
  await tag.waitFor({ state: "detached" });
});

test("a report is announced though there are no more than have been read", async () => {
  const { report, open } = await withReport();
  const page = await open("#/report");
  await page.getByRole("button", { name: "Mark as read" }).click();
  await page.getByRole("link", { name: "Documents" }).click();
  await page.locator("#search").waitFor();
  expect(await page.locator(".notice").count()).toBe(0);
  report.outcome = "moved";
  await comesToSay(page, "See what became of");
});

test("a report does not tell of the revocation of an earlier laptop with the same name", async () => {
  const namesake = { epoch: 9, event: "revoked", names: ["ada"], keys: ["00"], by: "cy", reason: "stolen", at: 0 };
  const { open } = await withReport((fleet) => ({ ...fleet, history: [namesake] }) as Fleet);
  expect(await (await open("#/report")).locator(".story").textContent()).toContain("restored from an older copy");
});

test("refused text that was added at the end and deleted can be added again", async () => {
  const { peer, report, open } = await withReport();
  report.outcome = "refused";
  for (const _ of ["once", "again"]) {
    await (await open("#/report")).getByRole("button", { name: "Add at the end" }).click();
    await peer.comesToShow(DOC, "Calm.\nCalm.\n");
    await peer.edit(DOC, [5, 7, ""]);
  }
});

test("the report remembers that refused text was added, though it has been corrected since", async () => {
  const { peer, report, open } = await withReport();
  report.outcome = "refused";
  const page = await open("#/report");
  await page.getByRole("button", { name: "Add at the end" }).click();
  await page.getByRole("link", { name: "Go there" }).click();
  await peer.edit(DOC, [10, 1, "!"]);
  await comesToShow(page, "Calm.\nCalm!\n");
  await page.goBack();
  await page.reload();
  await comesToSay(page, "You have added this text at the end");
  expect(await page.getByRole("button", { name: "Add" }).count()).toBe(0);
});

test("reports that may be from an earlier removal are not put down to the last", async () => {
  const { open, report } = await withReport((fleet) => {
    const removal = { ...fleet.history[0], event: "removed", by: "cy" } as const;
    return {
      ...fleet,
      history: [
        { ...removal, epoch: 2 },
        { ...removal, epoch: 4, reason: "in dock" },
      ],
    };
  });
  report.cause = "removal";
  expect(await (await open("#/report")).locator(".story").textContent()).toContain("removed 2 times");
});

test("text that has changed its order is announced, shown both ways, and found by its ids", async () => {
  const { peer, report, reorderings, open } = await withReport();
  const [before, after] = [
    ["Gale.", "Calm."],
    ["Calm.", "Gale."],
  ];
  reorderings.push({ number: 1, at: 0, doc: DOC, kind: "swapped", before, after, position: 0, ids: report.ids });
  const page = await open("#/");
  await page.getByRole("link", { name: "See which" }).click();
  await expect.poll(() => page.locator(".reordered .excerpt").allTextContents()).toEqual([...before, ...after]);
  await page.getByRole("button", { name: "Mark as read" }).click();
  await peer.edit(DOC, [0, 0, "Noon. "]);
  await page.locator(".reordered").getByRole("link", { name: "Go there" }).click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("Calm.");
  expect(await page.locator(".notice").count()).toBe(0);
});

test("the text around a passage is not cut inside a number", async () => {
  const { peer, open } = await withReport();
  const filler = ` ${"-".repeat(66)} `;
  await peer.edit(DOC, [5, 0, `${filler}1009.8 hPa`], [0, 0, `Ice 1.42${filler}`]);
  expect(await (await open("#/report")).locator(".excerpt").textContent()).toBe(`…1.42${filler}Calm.${filler}1009.8…`);
});

test("the report says so if edits kept their place in a document that is in the trash", async () => {
  const { station, link, page } = await shipAtSea();
  await page.keyboard.type(" Bring tea.");
  await station.ask("POST", "/fleet/remove", { names: ["bo"] });
  await station.command("rm", DOC);
  link.isCut = false;
  await page.getByRole("link", { name: "See what became of your" }).click();
  await comesToSay(page, "and these edits with it");
});

test("a click that leaves a document is not undone by the news that it is in the trash", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, PLAN);
  const profile = await newProfile();
  // A busy browser may deliver the peer's message before it tells the page of the click's new address.
  await profile.addInitScript(() =>
    addEventListener("hashchange", (event) => event.stopImmediatePropagation(), { once: true }),
  );
  const page = await openDoc(peer, DOC, profile);
  await page.getByRole("link", { name: "Link", exact: true }).click();
  await peer.command("rm", DOC);
  await comesToSay(page, "In the trash");
  expect(await page.evaluate(() => location.hash)).toBe("#/link");
  await page.evaluate(() => dispatchEvent(new HashChangeEvent("hashchange")));
  await page.locator('[aria-current="page"]', { hasText: "Link" }).waitFor();
});

test("a report that was read is no news when only its digest changes, as it does on becoming final", async () => {
  const { station, ship, link, page } = await shipAtSea();
  await page.keyboard.type("!");
  await station.ask("POST", "/fleet/remove", { names: ["bo"] });
  link.isCut = false;
  await page.getByRole("link", { name: "See what became of your" }).click();
  await page.getByRole("button", { name: "Mark as read" }).click();
  await page.route("**/v1/status?*", async (route) =>
    route.fulfill({ json: { ...(await ship.status()), reports_digest: "final", site: "later" } }),
  );
  await page.getByRole("link", { name: "Documents" }).click();
  await comesToSay(page, "bo at later");
  await page.locator(".listing").waitFor();
  expect(await page.getByText("There is a new report").count()).toBe(0);
  await expect.poll(() => page.evaluate(() => JSON.stringify(localStorage))).toContain("final");
  expect(await page.getByText("There is a new report").count()).toBe(0);
  await page.unrouteAll({ behavior: "wait" });
});
