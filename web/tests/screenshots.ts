// `make screenshots`: every state of the page, on real peers, in light, in dark, on a phone and on paper.
// Each is also checked for contrast, labels and width.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { docPath } from "../src/peer/api";
import { docLink, folderLink, previewLink } from "../src/route";
import type { Created, Fleet, Reordering, Report, Saved, Status } from "../src/peer/types";
import { comesToSay, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { openTour, takeStep } from "./support/demo";
import { lonePeer, stationAndShip } from "./support/fleet";

const LOOKS = [
  { name: "phone", colorScheme: "light", width: 390, height: 740 },
  { name: "dark", colorScheme: "dark", width: 1280, height: 760 },
  { name: "small", colorScheme: "light", width: 1024, height: 560 },
  { name: "light", colorScheme: "light", width: 1280, height: 760 },
] as const;

async function shoot(page: Page, state: string) {
  for (const { name, colorScheme, width, height } of LOOKS) {
    await page.emulateMedia({ colorScheme });
    await page.setViewportSize({ width, height });
    await page.screenshot({ path: `screenshots/${state}-${name}.png` });
    if (name === "dark") await page.pdf({ path: `screenshots/${state}.pdf`, format: "A4" });
    await isUsable(page);
  }
}

const DOC = "logs/sea-ice.md";
const RUNWAY = "The ski-way is closed until the drift is cleared.\n";
const LOG = `# Sea ice log

## 2027-01-02 06:10 UTC, ada

Fast ice holds across the cove. Thickness at the stakes:

- Stake 1: **1.42 m**, with 20 cm of snow
- Stake 2: **1.18 m**, flooded at the base
- Stake 3: lost to a tide crack

${RUNWAY}
`;

test("a station and a ship", async () => {
  const { station, ship, link } = await stationAndShip();
  const stranger = await (await newProfile()).newPage();
  await stranger.goto(station.url);
  await comesToSay(stranger, "driftline open");
  await shoot(stranger, "signed-out");
  const operator = await visit(station);
  await comesToSay(operator, "No documents yet");
  await shoot(operator, "no-documents");

  for (const name of ["plans/resupply.md", "science/krill.md", "science/cores.md", "logs/radio.md", "welcome.md"]) {
    await station.create(name, `# ${name}\n\nThe ice permitting, we go on Thursday.\n`);
  }
  await station.create(DOC, LOG);
  await comesToSay(operator, "sea-ice.md");
  await shoot(operator, "documents");
  await operator.locator("#search").fill("ice");
  await operator.locator(".hit").first().waitFor();
  await shoot(operator, "search");
  await operator.getByRole("button", { name: "New document" }).click();
  await shoot(operator, "new-document");
  await operator.goto(`${station.url}/${docLink("nowhere.md")}`);
  await comesToSay(operator, "No such document");
  await shoot(operator, "no-such-document");

  await ship.comesToShow(DOC, LOG);
  const page = await openDoc(ship, DOC);
  await page.keyboard.press("F2");
  await page.keyboard.type("Pack is *seven tenths* at 67°S, with a lead opening to the south-east.");
  await comesToSay(page, "Held by everyone");
  await shoot(page, "editor");
  await page.getByRole("button", { name: "Authors" }).click();
  await page.locator(".legend li").first().waitFor();
  await shoot(page, "authors");
  await page.getByRole("button", { name: "Authors" }).click();
  await page.getByRole("button", { name: "Preview" }).click();
  await page.locator(".preview h1").waitFor();
  await shoot(page, "preview");
  await page.getByRole("button", { name: "Preview" }).click();

  link.isCut = true;
  await page.keyboard.type(" Beset since noon; engines stopped to save fuel.");
  await ship.edit(DOC, [LOG.indexOf(RUNWAY) + RUNWAY.length - 1, 0, " We can lend a snow blower."]);
  await ship.edit(DOC, [LOG.indexOf("- Stake 3"), "- Stake 3: lost to a tide crack\n".length, ""]);
  await station.edit(DOC, [LOG.indexOf("- Stake 3"), LOG.length - LOG.indexOf("- Stake 3") - 1, ""]);
  await comesToSay(page, "Offline");
  await shoot(page, "offline");
  await ship.kill();
  await page.keyboard.type(" All well.");
  await comesToSay(page, "not running");
  await page.keyboard.press("ControlOrMeta+f");
  await shoot(page, "peer-down");
  await page.keyboard.press("Escape");
  await ship.start();

  await operator.getByRole("link", { name: "Fleet" }).click();
  await comesToSay(operator, "Cleanup is waiting");
  await shoot(operator, "fleet");
  await operator.locator("button.site").first().click();
  await shoot(operator, "site");
  await operator.keyboard.press("Escape");
  await operator.getByRole("button", { name: "Invite" }).click();
  await operator.getByRole("button", { name: "Make a ticket" }).click();
  await comesToSay(operator, "The ticket is ready");
  await shoot(operator, "ticket");
  await operator.keyboard.press("Escape");
  await operator.getByRole("button", { name: "Remove aurora" }).click();
  await comesToSay(operator, "This frees");
  await operator.getByLabel("Reason").fill("beset until spring");
  await shoot(operator, "remove");
  await operator.keyboard.press("Enter");
  await operator.getByText("Details").click();
  await comesToSay(operator, "ada removed bo");
  await expect.poll(async () => (await station.status()).markers).toBe(0);

  // Enough to catch up on that the return can be seen.
  await station.create("science/raw.csv", Array.from({ length: 300_000 }, Math.random).join("\n"));
  link.isCut = false;
  await comesToSay(page, "Catching up");
  await shoot(page, "returning");
  await comesToSay(page, "There is a new report");
  await shoot(page, "back");
  await page.getByRole("link", { name: "See what became" }).click();
  await page.locator(".excerpt").first().waitFor();
  await shoot(page, "report");
  await page.getByRole("button", { name: "Mark as read" }).click();

  link.isCut = true;
  await ship.edit(DOC, [0, 0, "A note that never left the ship.\n"]);
  await station.command("revoke", "bo");
  link.isCut = false;
  await comesToSay(page, "This text is not in the document");
  await shoot(page, "revoked");
});

test("typing that could not be saved", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, `${LOG}Gauge: 12\r5\r\n`);
  const page = await openDoc(peer, DOC);
  await peer.kill();
  await comesToSay(page, "May be out of date");
  await page.getByText("Stake 3").click();
  await page.keyboard.press("End");
  for (const _ of "tide crack") await page.keyboard.press("Backspace");
  await page.keyboard.type("seal hole, and set again 5 m to the north");
  await page.getByRole("link", { name: "Documents" }).click();
  await comesToSay(page, "It will be saved as soon as");
  await shoot(page, "typing-waits");
  await page.close();
  await peer.start();
  await peer.edit(DOC, [LOG.indexOf("- Stake 3"), "- Stake 3: lost to a tide crack\n".length, ""]);
  const next = await openDoc(peer, DOC, page.context());
  await comesToSay(next, "Some typing was not saved");
  await shoot(next, "unsaved");
});

test("600 members, made up from a real peer's answer", async () => {
  const page = await visit(await lonePeer(), "#/fleet");
  await page.route("**/v1/fleet", async (route) => {
    const fleet: Fleet = await (await route.fetch()).json();
    const since = fleet.history[0].at - 3 * 86_400;
    fleet.members = Array.from({ length: 600 }, (_, index) => {
      const number = Math.floor(index / 5);
      const [site, in_contact] = [`${number % 3 ? "station" : "ship"}-${number}`, number % 15 > 0 && index % 23 > 0];
      const voter = index % 100 === 7;
      return {
        ...fleet.members[0],
        name: `${site}.${index % 5}`,
        key: `${index}`,
        site,
        voter,
        in_contact,
        last_contact: since,
      };
    });
    const late = fleet.members.filter(({ in_contact }, index) => !in_contact && index % 150 < 5);
    fleet.blockers = late.map(({ name, key, site }) => ({
      name,
      key,
      site,
      since,
      removal_at: null,
      acked: 0,
      warned: false,
    }));
    fleet.council.voters = fleet.members.filter(({ voter }) => voter).map(({ name }) => name);
    await route.fulfill({ json: { ...fleet, cost: { markers: 2_400_000, bytes: 28_800_000 } } });
  });
  await comesToSay(page, "of 600");
  await shoot(page, "large-fleet");
  await page.locator(".sites").scrollIntoViewIfNeeded();
  await shoot(page, "large-fleet-sites");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the demo's tour", async () => {
  const page = await openTour(await newProfile());
  await page.frameLocator('[title="The ship"]').getByText("Launch the glider").waitFor();
  for (let step = 1; step <= 8; step++) {
    await page.waitForTimeout(4000);
    await shoot(page, `tour-${step}`);
    if (step === 3) {
      const operator = await page.context().newPage();
      await operator.goto(`${new URL(page.frames()[1].url()).origin}/#/fleet`);
      await comesToSay(operator, "Cleanup is waiting");
      await shoot(operator, "demo-fleet");
      await operator.close();
    }
    await takeStep(page, (await page.locator(".next button").textContent())!);
  }
});

test("finding one's way in the demo's documents", async () => {
  const tour = await openTour(await newProfile());
  await tour.frameLocator('[title="The ship"]').getByText("Launch the glider").waitFor();
  const page = await tour.context().newPage();
  const go = (link: string) => page.goto(`${new URL(tour.frames()[1].url()).origin}/${link}`);
  await go("#/");
  await page.locator('[title="manuals"] i').click();
  await shoot(page, "folders");
  await go(folderLink("manuals"));
  await page.setViewportSize(PHONE.viewport);
  await page.locator(".choose-folder").click();
  await shoot(page, "folder");
  await page.locator("#search").fill('adelie "fast ice"');
  await page.locator(".hit").first().waitFor();
  await shoot(page, "phrase");
  await go(previewLink("welcome.md"));
  await page.getByRole("link", { name: "this link" }).click();
  await page.getByRole("heading", { name: "Daily round" }).hover();
  await shoot(page, "checklist");
});

test("a manual with a table, and a damaged disk", async () => {
  const peer = await lonePeer();
  const row = (cell: string, last: string) => `|${`${cell}|`.repeat(9)}${last}|\n`;
  const table = row("hPa", "Remarks") + row("-", "-") + row("1009.8", "Wind backing and rising all through the watch.");
  const doc = "manuals/weather/barometer_readings_and_calibration_for_the_whole_winter_season.md";
  await peer.create(doc, "");
  const text = `---\ntitle: Barometer\nchecked: 2027-01-02\n---\n# Readings\n## January\n### Week 1\n${table}\nSee https://example.org/${"tables/".repeat(12)}\n\n[14:00]: #3 (pump failed)\n`;
  await peer.ask("POST", `${docPath(doc)}/append`, { id: "a-request-to-lose", text });
  const page = await visit(peer, previewLink(doc));
  await page.locator("table").waitFor();
  await shoot(page, "table");
  await page.goto(`${peer.url}/#/?q=pump`);
  await page.locator(".hit").click();
  await page.locator(".hint").waitFor();
  await shoot(page, "hit");
  await peer.kill("SIGTERM");
  peer.destroy("a-request-to-lose");
  await peer.start();
  await page.getByRole("link", { name: "See what was lost" }).click();
  await comesToSay(page, "Found on");
  await shoot(page, "losses");
});

test("conflicts, names and the trash", async () => {
  const { station, ship, link } = await stationAndShip();
  const [doc, text] = [
    "manuals/pump.md",
    "# Fuel pump\n\nSet it to 45 psi.\n\n| Bolt | Torque |\n|-|-|\n| M12 | 120 Nm |\n",
  ];
  for (const name of [doc, "plans/route.md", "logs/radio.md", "logs/old.md"]) await station.create(name, text);
  await expect.poll(async () => (await station.status()).reach).toBe("everyone");
  link.isCut = true;
  await ship.edit(doc, [text.indexOf("120"), 3, "140"], [text.indexOf("45"), 1, "5"]);
  await station.edit(doc, [text.indexOf("120"), 3, "135"], [text.indexOf("45") + 1, 1, "8"]);
  await ship.command("mv", "plans/route.md", "plans/route-by-sea-to-the-ice-shelf.md");
  await station.command("mv", "plans/route.md", "plans/route-over-land-to-the-ice-shelf.md");
  await ship.edit("logs/radio.md", [0, 0, "Heard Halley at noon.\n"]);
  await station.command("rm", "-r", "logs");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(1);
  link.isCut = false;
  const page = await visit(station);
  await comesToSay(page, "2 conflicts");
  await comesToSay(page, "in 2 documents");
  await shoot(page, "conflicts-listed");
  await page.getByRole("link", { name: "See the conflicts" }).click();
  await comesToSay(page, "140");
  await shoot(page, "conflicts");
  await page.getByRole("link", { name: doc }).first().click();
  await comesToSay(page, "Conflict 1 of 2");
  await shoot(page, "conflict");
  await page.getByRole("button", { name: "Preview" }).click();
  await page.locator(".preview [data-conflict]").first().waitFor();
  await page.getByRole("button", { name: "Edit the passage" }).click();
  await shoot(page, "conflict-preview");
  for (const name of ["Rename", "Delete"]) {
    await page.getByRole("button", { name }).click();
    await shoot(page, name.toLowerCase());
    await page.keyboard.press("Escape");
  }
  await page.getByRole("link", { name: "See who did what" }).click();
  await comesToSay(page, "called it");
  await shoot(page, "collisions");
  await page.goto(`${station.url}/#/trash`);
  await comesToSay(page, "Deleted by");
  await shoot(page, "trash");
  await page.getByRole("link", { name: "logs/radio.md" }).click();
  await comesToSay(page, "In the trash");
  await shoot(page, "trashed");
});

test("history, and a colleague's caret", async () => {
  const { station, ship } = await stationAndShip();
  await station.create(DOC, LOG + "Nothing to report.\n".repeat(30));
  await station.create("plans/resupply.md", "We go on Thursday.\n");
  await station.ask("POST", `${docPath(DOC)}/looks`);
  await expect.poll(() => ship.text(DOC)).toContain(LOG);
  await ship.edit(DOC, [LOG.indexOf(RUNWAY), RUNWAY.length, ""], [LOG.indexOf("1.18"), 4, "1.21"]);
  await expect.poll(() => station.text(DOC)).toContain("1.21");
  await station.edit(DOC, [LOG.indexOf(" Thickness"), 0, " Two seals at the point."]);
  const page = await openDoc(station, DOC);
  await comesToSay(page, "New since you last looked");
  await page.keyboard.press("ControlOrMeta+Home");
  let keys = 0;
  const typing = setInterval(() => ship.edit(DOC, [LOG.indexOf(" across"), keys++ % 2, keys % 2 ? "," : ""]), 1500);
  await page.locator(".colleague").waitFor();
  await shoot(page, "caret");
  clearInterval(typing);
  await page.getByText("New since you last looked").click();
  await page.locator(".difference del").first().waitFor();
  await shoot(page, "history-unseen");
  await page.locator(".versions a").nth(-2).click();
  await page.getByRole("button", { name: "Put back" }).first().waitFor();
  await shoot(page, "history");
  await page.getByRole("button", { name: "Restore this version" }).click();
  await shoot(page, "history-restore");
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Erase history" }).click();
  await shoot(page, "history-erase");
  await page.goto(`${station.url}/#/`);
  await page.getByRole("button", { name: "Go back in time" }).click();
  await page.getByRole("button", { name: "See what would change" }).click();
  await comesToSay(page, "This would restore");
  await shoot(page, "go-back");
});

test("an upgrade, absent text and changes of order, made up from a real peer's answers", async () => {
  const { station } = await stationAndShip();
  const { identity } = await station.ask<Created>("PUT", docPath(DOC));
  const { ids } = await station.ask<Saved>("POST", `${docPath(DOC)}/append`, { id: "one", text: LOG });
  const [status, fleet] = [await station.status(), await station.ask<Fleet>("GET", "/fleet")];
  fleet.members[1].wire_format = fleet.wire_format + 1;
  const gone = {
    after: null,
    author: null,
    moved: null,
    position: null,
    brought_back: false,
    remains: [],
    stretches: [],
    provisional: false,
  };
  const before = [RUNWAY, "- Stake 3: lost to a tide crack\n"];
  const order = { at: status.now, doc: DOC, before, after: before.toReversed(), position: 0, ids };
  const answers: { "status*": Status; fleet: Fleet; reports: Report[]; reorderings: Reordering[] } = {
    "status*": { ...status, reports: 1, reorderings: 2 },
    fleet,
    reports: [
      { ...gone, id: "one", ids, doc: DOC, identity, text: "Stake 4: 0.96 m", outcome: "absent", cause: "write-off" },
    ],
    reorderings: [
      { ...order, number: 1, kind: "swapped" },
      { ...order, number: 2, kind: "guessed", doc: null },
    ],
  };
  const profile = await newProfile();
  for (const [path, json] of Object.entries(answers))
    await profile.route(`**/v1/${path}`, (it) => it.fulfill({ json }));
  const page = await visit(station, "#/fleet", profile);
  await comesToSay(page, "Still to upgrade");
  await shoot(page, "versions");
  await page.getByRole("link", { name: "See which" }).click();
  await comesToSay(page, "Changed order");
  await shoot(page, "reorderings");
  await page.getByRole("button", { name: "Mark as read" }).click();
  await shoot(page, "absent");
});
