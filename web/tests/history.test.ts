import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { docLink, historyLink } from "../src/route";
import { comesToSay, comesToShow, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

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
