import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { docLink, historyLink } from "../src/route";
import { comesToSay, comesToShow, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { lonePeer, type Peer, stationAndShip } from "./support/fleet";

const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true }).last().click();
const marked = (page: Page, tag: string) => expect.poll(() => page.locator(`.difference ${tag}`).allTextContents());
const versions = (page: Page) => page.locator(".versions a");

test("a deleted word is traced to its author, and put back among later work", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("valves.md", "Do not open valve 3. <b>Ever</b>.\n");
  await ship.comesToShow("valves.md", "Do not open valve 3. <b>Ever</b>.\n");
  await ship.edit("valves.md", [3, 4, ""]);
  await station.comesToShow("valves.md", "Do open valve 3. <b>Ever</b>.\n");
  await station.edit("valves.md", [0, 0, "Note: "]);
  const page = await openDoc(station, "valves.md");
  await press(page, "History");
  await marked(page, "ins").toEqual(["Note: "]);
  await versions(page).filter({ hasText: "bo" }).click();
  await marked(page, "del").toEqual(["not "]);
  await marked(page, ".credit bdi").toEqual(["bo"]);
  expect(await page.locator(".difference").textContent()).toContain("<b>Ever</b>");
  await isUsable(page);

  await page.getByLabel("Compare with").selectOption({ label: "the newest" });
  await marked(page, "ins").toEqual(["Note: "]);
  await page.getByLabel("Compare with").selectOption({ label: "the version before" });
  await press(page, "Put back");
  await comesToSay(page, "It is back");
  await ship.comesToShow("valves.md", "Note: Do not open valve 3. <b>Ever</b>.\n");
});

test("on a phone, a wiped manual is restored, and an operator erases its history", async () => {
  const [peer, text] = [await lonePeer(), "Check the oil.\n".repeat(100)];
  await peer.create("manual.md", text);
  await peer.edit("manual.md", [0, text.length, ""]);
  const page = await visit(peer, historyLink("manual.md"), await newProfile({ ...PHONE, colorScheme: "dark" }));
  await marked(page, "del").toEqual([text]);
  await isUsable(page);
  await versions(page).last().click();
  await press(page, "Restore this version");
  await peer.command("mv", "manual.md", "old.md");
  await peer.create("manual.md", "Anew.");
  await press(page, "Restore");
  await peer.comesToShow("old.md", text);
  await expect.poll(() => versions(page).count()).toBe(3);

  await press(page, "Erase history");
  await isUsable(page);
  await press(page, "Erase everywhere");
  await expect.poll(() => versions(page).count()).toBe(1);
  expect([await peer.text("old.md"), await peer.text("manual.md")]).toEqual([text, "Anew."]);
});

test("what a colleague has written since the last look is pointed to", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("log.md", "Day 1.\n");
  await station.ask("POST", "/docs/log.md/looks");
  await ship.comesToShow("log.md", "Day 1.\n");
  await ship.edit("log.md", [7, 0, "Day 2.\n"]);
  await station.comesToShow("log.md", "Day 1.\nDay 2.\n");
  const page = await visit(station, docLink("log.md"));
  await page.getByRole("link", { name: "New since you last looked" }).click();
  await marked(page, "ins").toEqual(["Day 2.\n"]);
  await isUsable(page);
  expect(await station.command("diff", "log.md", "--unseen")).toBe("No changes.");
});

test("every document is taken back to a moment, after a look at what that would do", async () => {
  const peer = await lonePeer();
  for (const name of ["ice.md", "wind.md", "fuel.md"]) await peer.create(name, `Text of ${name}`);
  const moment = (await peer.status()).now + 1;
  await expect.poll(async () => (await peer.status()).now).toBeGreaterThanOrEqual(moment);
  await peer.edit("ice.md", [0, 14, ""]);
  await peer.command("rm", "wind.md");
  const page = await visit(peer);
  await press(page, "Go back in time");
  await page.getByLabel("The moment").fill(new Date(moment * 1000).toISOString().slice(0, 19).replace(/:00$/, ""));
  await press(page, "See what would change");
  await comesToSay(page, "This would restore 2 documents");
  await isUsable(page);
  expect(await peer.text("ice.md")).toBe("");
  await press(page, "Restore 2 documents");
  await comesToSay(page, "Restored 2 documents");
  expect([await peer.text("ice.md"), await peer.text("wind.md")]).toEqual(["Text of ice.md", "Text of wind.md"]);
});

test("neither a held Enter nor a double click takes every document back", async () => {
  const profile = await newProfile();
  const applied: boolean[] = [];
  const docs = [{ name: "ice.md", identity: "ice.md", outcome: "restored", added: 1, deleted: 0 }];
  await profile.route("**/v1/restore", (route) => {
    applied.push(route.request().postDataJSON().apply);
    return route.fulfill({ json: { docs, unchanged: applied.length } });
  });
  const peer = await lonePeer();
  await peer.create("ice.md", "Thin.");
  const page = await visit(peer, "#/", profile);
  await press(page, "Go back in time");
  await page.getByRole("button", { name: "See what would change" }).focus();
  await page.keyboard.down("Enter");
  await comesToSay(page, "This would restore 1 document");
  await page.keyboard.down("Enter");
  await page.keyboard.up("Enter");
  await page.locator("dialog .buttons button").last().dispatchEvent("click", { detail: 2 });
  await page.getByLabel("The moment").fill("2020-01-01T00:00");
  await press(page, "See what would change");
  await comesToSay(page, /This would restore 1 document. Unchanged since then: [2-9]/);
  expect(applied).toEqual([false, false]);
});

test("a colleague's caret follows their typing, bears their name, and goes when they stop", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("log.md", "Day 1.\nDay 2.\n");
  await ship.comesToShow("log.md", "Day 1.\nDay 2.\n");
  const page = await openDoc(station, "log.md");
  // Whether it stands right behind the text of that line. A slow machine may miss one showing, so the typing goes on.
  const isBehind = async (line: number) => {
    await ship.edit("log.md", [(await ship.text("log.md")).split("\n", line + 1).join("\n").length, 0, "~"]);
    await comesToShow(page, await ship.text("log.md"));
    return page.evaluate(async (line) => {
      await new Promise(requestAnimationFrame);
      const caret = document.querySelector('.colleague[data-name="bo"]')?.getBoundingClientRect();
      const range = document.createRange();
      range.selectNodeContents(document.querySelectorAll(".cm-line")[line]);
      const text = range.getBoundingClientRect();
      return !!caret && Math.abs(caret.left - text.right) < 3 && Math.abs(caret.top - text.top) < 6;
    }, line);
  };
  for (const line of [0, 1]) await expect.poll(() => isBehind(line)).toBe(true);
  await page.keyboard.type("Mine.");
  await expect.poll(() => page.locator(".colleague").count()).toBe(0);
});

const SAMPLE = "Intro line.\nDo not open valve 3.\nSet pressure to 45 psi.\nClose the hatch.\n";

async function sampleOnBoth() {
  const { station, ship } = await stationAndShip();
  await station.create("valves.md", SAMPLE);
  await ship.comesToShow("valves.md", SAMPLE);
  const meet = async (from: Peer, to: Peer) => to.comesToShow("valves.md", await from.text("valves.md"));
  return { station, ship, meet };
}

test("a word that a colleague backspaces amid typing is in a version, which a put back leaves listed", async () => {
  const { station, ship, meet } = await sampleOnBoth();
  for (const position of [18, 17, 16, 15]) await ship.edit("valves.md", [position, 1, ""]);
  await meet(ship, station);
  await station.edit("valves.md", [0, 0, "A"]);
  const page = await visit(station, historyLink("valves.md"));
  await versions(page).filter({ hasText: "bo" }).click();
  await marked(page, "del").toEqual(["not "]);
  await press(page, "Put back");
  await comesToSay(page, "It is back");
  await expect.poll(() => versions(page).count()).toBe(4);
  await marked(page, ".credit bdi").toEqual(["bo"]);
  expect(await station.text("valves.md")).toBe(`A${SAMPLE}`);
});

test("a put back replaces only the words that it has shown, and asks again if they change", async () => {
  const { station, ship, meet } = await sampleOnBoth();
  const at = SAMPLE.indexOf("45");
  for (const [index, key] of [..."3 bar"].entries()) await ship.edit("valves.md", [at + index, index ? 0 : 6, key]);
  await meet(ship, station);
  await station.edit("valves.md", [at, 1, "5"]);
  const page = await visit(station, historyLink("valves.md"));
  await versions(page).filter({ hasText: "bo" }).click();
  await marked(page, "del").toEqual(["45 psi"]);
  await press(page, "Put back");
  await comesToSay(page, "There now: 5 bar");
  await isUsable(page);
  await meet(station, ship);
  await ship.edit("valves.md", [at, 1, "4"]);
  await meet(ship, station);
  await page.getByLabel("Take out what is there now").check();
  await press(page, "Put back");
  await comesToSay(page, "There now: 4 bar");
  expect(await station.text("valves.md")).toContain("4 bar");
  await page.getByLabel("Take out what is there now").check();
  await press(page, "Put back");
  await station.comesToShow("valves.md", SAMPLE);
});

test("a word goes back to its own place after a wipe and a restore, and never into another line", async () => {
  const { station, ship, meet } = await sampleOnBoth();
  const without = SAMPLE.replace("not ", "");
  await ship.edit("valves.md", [15, 4, ""]);
  await meet(ship, station);
  await station.edit("valves.md", [12, 17, ""]);
  await station.edit("valves.md", [without.length - 17, 0, "Do open valve 3.\n"]);
  const page = await visit(station, historyLink("valves.md"));
  await versions(page).filter({ hasText: "bo" }).click();
  await marked(page, "del").toEqual(["not "]);
  await press(page, "Put back");
  await comesToSay(page, /nothing was put back/);
  await station.edit("valves.md", [0, without.length, ""]);
  await station.edit("valves.md", [0, 0, without]);
  await press(page, "Put back");
  await station.comesToShow("valves.md", SAMPLE);
});

test("there is a way back in time when every document is in the trash", async () => {
  const peer = await lonePeer();
  for (const name of ["ice.md", "wind.md"]) await peer.create(name, `Text of ${name}`);
  const moment = (await peer.status()).now + 1;
  await expect.poll(async () => (await peer.status()).now).toBeGreaterThanOrEqual(moment);
  for (const name of ["ice.md", "wind.md"]) await peer.command("rm", name);
  const page = await visit(peer, "#/", await newProfile(PHONE));
  await comesToSay(page, "No documents yet");
  await isUsable(page);
  await press(page, "Go back in time");
  await page.getByLabel("The moment").fill(new Date(moment * 1000).toISOString().slice(0, 19).replace(/:00$/, ""));
  await press(page, "See what would change");
  await press(page, "Restore 2 documents");
  await expect.poll(() => page.locator(".listing").count()).toBe(2);
  await comesToSay(page, "Restored 2 documents");
});

test("the page stays with its document through a rename, a reload, an erasure and the trash", async () => {
  const peer = await lonePeer();
  await peer.create("w.md", "Key: hunter2.");
  const page = await visit(peer, historyLink("w.md"));
  await marked(page, "ins").toEqual(["Key: hunter2."]);
  await peer.command("mv", "w.md", "w-old.md");
  await peer.create("w.md", "Another.");
  await peer.edit("w-old.md", [5, 7, ""]);
  await comesToSay(page, "History of w-old.md");
  await expect.poll(() => versions(page).count()).toBe(2);
  await marked(page, "ins").toEqual(["Key: hunter2."]);
  await page.reload();
  await marked(page, "del").toEqual(["hunter2"]);
  await peer.command("history", "erase", "w-old.md", "--yes");
  await expect.poll(() => page.locator(".difference").textContent()).toBe("Key: .");

  await peer.command("rm", "w-old.md");
  await page.reload();
  await press(page, "Erase history");
  expect(await page.locator("dialog b").textContent()).toBe("w-old.md");
  await press(page, "Cancel");
  await page.getByRole("link", { name: "w-old.md" }).click();
  await comesToSay(page, "In the trash");
  await peer.ask("DELETE", "/trash");
  await comesToSay(page, "Deleted for good");
  expect(await page.getByRole("button", { name: "Restore" }).count()).toBe(0);
});

test("an erasure is confirmed and truly dated, and a wipe just after it can be undone", async () => {
  const { station, ship } = await stationAndShip();
  const made = (await station.status()).now + 1;
  await expect.poll(async () => (await station.status()).now).toBeGreaterThanOrEqual(made);
  await station.create("valves.md", `hunter2${SAMPLE}`);
  await station.edit("valves.md", [0, 7, ""]);
  await ship.comesToShow("valves.md", SAMPLE);
  const page = await visit(station, historyLink("valves.md"));
  await press(page, "Erase history");
  await press(page, "Erase everywhere");
  await comesToSay(page, "The history is erased here");
  await comesToSay(page, "The oldest text that this laptop has");
  expect(await page.locator(".comparison .error").count()).toBe(0);
  await ship.edit("valves.md", [0, SAMPLE.length, ""]);
  await versions(page).filter({ hasText: "bo" }).waitFor();
  expect(await versions(page).count()).toBe(2);
  const shown = await versions(page).last().locator("b").textContent();
  expect(Date.parse(shown!) / 1000).toBeGreaterThanOrEqual(made);
  await versions(page).last().click();
  await press(page, "Restore this version");
  await press(page, "Restore");
  await ship.comesToShow("valves.md", SAMPLE);
});

test("two quick taps restore one row of the trash, though the next slides under the finger", async () => {
  const peer = await lonePeer();
  for (const name of ["a.md", "b.md", "c.md"]) await peer.create(name, name).then(() => peer.command("rm", name));
  const page = await visit(peer, "#/trash", await newProfile(PHONE));
  const asked: string[] = [];
  page.on("request", (it) => it.url().endsWith("/restore") && asked.push(it.url()));
  const tap = (timeStamp: number, row: number) =>
    page
      .getByRole("button", { name: "Restore", exact: true })
      .nth(row)
      .evaluate((button, value) => {
        const click = new MouseEvent("click", { detail: 1, clientX: 900, clientY: 200 });
        button.dispatchEvent(Object.defineProperty(click, "timeStamp", { value }));
      }, timeStamp);
  const rows = () => expect.poll(() => page.locator(".filed a").allTextContents());
  await tap(1000, 0);
  await rows().toHaveLength(2);
  const [next] = await page.locator(".filed a").allTextContents();
  await tap(1170, 0);
  await tap(3000, -1);
  await rows().toEqual([next]);
  expect(asked).toHaveLength(2);
});
