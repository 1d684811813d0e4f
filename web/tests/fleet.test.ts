// What the page says of the fleet and of this laptop's place in it, and what it offers an operator.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Fleet, Status } from "../src/peer/types";
import { comesToSay, isUsable, newProfile, PHONE, visit } from "./support/browser";
import { lonePeer, Peer, shipmate, stationAndShip } from "./support/fleet";

/** The fleet view of a peer whose answers are changed on their way. */
async function viewOf(status: Partial<Status>, rewrite = (fleet: Fleet) => fleet): Promise<Page> {
  const [peer, profile] = [await lonePeer(), await newProfile(PHONE)];
  const [json, fleet] = [{ ...(await peer.status()), ...status }, rewrite(await peer.ask<Fleet>("GET", "/fleet"))];
  await profile.route("**/v1/status*", (route) => route.fulfill({ json }));
  await profile.route("**/v1/fleet", (route) => route.fulfill({ json: fleet }));
  const page = await visit(peer, "#/fleet", profile);
  await comesToSay(page, /^Sites /);
  return page;
}

test("a retired laptop with the last copy of a shipmate's log gets the warning that `status` gives", async () => {
  const { station, ship, link } = await stationAndShip();
  const mate = await shipmate(station, ship);
  await station.create("log.md", "Day 1.");
  for (const peer of [ship, mate]) await peer.comesToShow("log.md", "Day 1.");
  await expect.poll(async () => (await ship.status()).in_contact).toBe(3);
  link.isCut = true;
  await mate.edit("log.md", [6, 0, " Day 2."]);
  await ship.comesToShow("log.md", "Day 1. Day 2.");
  await mate.kill();
  await station.command("retire", "bo", "cy");
  link.isCut = false;

  const page = await visit(ship, "#/report");
  await comesToSay(page, "This laptop has been retired");
  const [warning] = /This disk may have the only copy of edits by cy.*/.exec(await ship.command("status"))!;
  await comesToSay(page, warning.replaceAll("`", ""));
  await page.locator("main .empty").waitFor();
  expect(await page.locator("body").innerText()).not.toMatch(/Held by everyone|Nothing to report/);
});

test("a request that the council cannot decide promises nothing, and Escape does not pass for cancelling it", async () => {
  const { station, link } = await stationAndShip(["ada", "bo"]);
  const page = await visit(station, "#/fleet");
  link.isCut = true;
  await comesToSay(page, "Cleanup is waiting for the council");
  const obstacle = "will be kept, and take effect later: the council needs contact with bo";
  expect(await station.command("remove", "bo", "--preview")).toContain(obstacle);
  await page.locator("button.site", { hasText: "aurora" }).click();
  await page.getByRole("button", { name: "Retire bo" }).click();
  await comesToSay(page, obstacle);
  await page.getByRole("button", { name: "Retire", exact: true }).click();
  await page.getByRole("dialog", { name: "Retire bo?" }).getByText("cannot be cancelled").waitFor();
  await page.keyboard.press("Escape");
  const notice = page.locator(".notices").getByText(/Retire bo: .*cannot be cancelled/);
  await notice.waitFor();
  await page.reload();
  await notice.waitFor();
});

test("an invitation's command has a name and a site, and its days have a limit", async () => {
  const page = await visit(await lonePeer(), "#/fleet");
  await page.getByRole("button", { name: "Invite" }).click();
  await page.getByLabel("Days").fill("99999");
  expect(await page.locator("input:invalid").count()).toBe(1);
  await page.getByLabel("Days").fill((await page.getByLabel("Days").getAttribute("max"))!);
  await page.keyboard.press("Enter");
  await comesToSay(page, "Fill in both fields");
  expect(await page.locator("dialog").textContent()).not.toContain("driftline join");
  await page.getByLabel("laptop’s name").fill("cy");
  await page.getByLabel("ship or station").fill("Dumont d'Urville");
  await comesToSay(page, `--name cy --site 'Dumont d'\\''Urville'`);
});

test("a hub that reaches other sites is not offline", async () => {
  const page = await viewOf({ in_contact: 3, member_count: 9, sites_in_contact: 3 });
  expect(await page.locator(".connection").textContent()).toBe("3 of 9 members in contact, at 3 sites");
});

test("an operator who has been retired is offered no invitation", async () => {
  const page = await viewOf({ state: "retired" });
  expect(await page.getByRole("button", { name: "Invite" }).count()).toBe(0);
});

test("a site whose new laptop is only removed says so, and its dialog fits a phone", async () => {
  const page = await viewOf({}, (fleet) => {
    const laptop = { ...fleet.members[0], site: "aurora", name: "chief_engineers_second_spare_laptop_in_the_hold" };
    fleet.members.push({ ...laptop, key: "1", standing: "retired" }, { ...laptop, key: "2", standing: "removed" });
    return fleet;
  });
  const site = page.locator("button.site", { hasText: "aurora" });
  expect(await site.locator("small").textContent()).toBe("removed");
  await site.click();
  await expect.poll(() => page.getByRole("button", { name: "Revoke" }).count()).toBe(2);
  await isUsable(page);
});

test("the plot of markers ends at the present, though its last sample is hours old", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  const { now } = await peer.status();
  const json = [now - 20_000, now - 10_000].map((at) => ({ at, markers_in_documents: 49, heap_bytes: 1 }));
  await profile.route("**/v1/history", (route) => route.fulfill({ json }));
  const page = await visit(peer, "#/fleet", profile);
  await page.getByText("Details").click();
  await comesToSay(page, "peak 49");
  expect(await page.locator(".plot polyline").first().getAttribute("points")).toMatch(/^0,6 .* 100,100$/);
});

test("a paused ship is named as soon as there are markers, though the council gives it time", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("log", "Calm, then fog.");
  await ship.comesToShow("log", "Calm, then fog.");
  await ship.ask("POST", "/pause");
  await expect.poll(async () => (await station.status()).in_contact).toBe(1);
  const page = await visit(station, "#/fleet");
  // However slow the test, the council's time for an answer has not run out.
  await page.route("**/v1/fleet", async (route) =>
    route.fulfill({ json: { ...(await station.ask<object>("GET", "/fleet")), blockers: [] } }),
  );
  await station.edit("log", [0, 6, ""]);
  await comesToSay(page, /Out of contact: bo\./);
  await page.getByText("Details").click();
  await comesToSay(page, /[1-9]\d* markers/);
  await page.unrouteAll({ behavior: "wait" });
});

test("a retired laptop is revoked, and neither a failed try nor an undecided one leaves a false notice", async () => {
  const { station } = await stationAndShip();
  await station.command("retire", "bo");
  const page = await visit(station, "#/fleet");
  await page.locator("button.site", { hasText: "aurora" }).click();
  const [dialog, failure] = [page.getByRole("dialog", { name: "Revoke bo?" }), page.getByText("That got no answer")];
  async function revoke() {
    await page.getByRole("button", { name: "Revoke bo" }).click();
    await dialog.getByRole("button", { name: "Revoke" }).click();
  }
  await page.route("**/v1/fleet/revoke", (route) => route.abort());
  await revoke();
  await dialog.getByRole("alert").waitFor();
  await dialog.getByRole("button", { name: "Close" }).click();
  await failure.waitFor();
  await page.route("**/v1/fleet/revoke", (route) => route.fulfill({ status: 504, json: { code: "undecided" } }));
  await revoke();
  for (const gone of [dialog, failure]) await gone.waitFor({ state: "detached" });
  await page.unrouteAll();
  await revoke();
  await expect.poll(() => page.locator(".members small").textContent()).toBe("revoked");
});

test("a laptop that is invited with the council out of reach reads at once, and writes once it is let in", async () => {
  const { station, ship } = await stationAndShip(["ada", "bo"]);
  await station.create("log.md", "Day 1.");
  await ship.kill();
  const office = await visit(station, "#/fleet");
  await comesToSay(office, "Cleanup is waiting for the council");
  await office.getByRole("button", { name: "Invite" }).click();
  await office.getByRole("button", { name: "Make a ticket" }).click();
  await comesToSay(office, "Writing must wait");
  for (const field of await office.locator("dialog input").all()) await field.fill("cy");
  const ticket = (await office.locator(".ticket").textContent())!.split(" ")[2];
  const guest = Object.assign(new Peer("cy", "camp"), { isExpectedIn: false });
  await guest.setUp("join", ticket, "--listen", "127.0.0.1:0", "--advertise", "none");
  const page = await visit(guest, "#/doc?name=log.md");
  await comesToSay(page, "Day 1.");
  await comesToSay(page, "Read only");
  await ship.start();
  await page.getByRole("button", { name: "New entry" }).click();
  await expect.poll(() => station.text("log.md")).toContain("cy");
});
