// Signing in on a tablet, and whose rights and name its typing then has.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { docLink } from "../src/route";
import { becomesSaved, comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

async function atTheForm() {
  const peer = await lonePeer();
  const { digits } = JSON.parse(await peer.command("people", "add", "cook", "--json"));
  const tablet = await (await newProfile({ hasTouch: true })).newPage();
  await tablet.goto(peer.url);
  return { tablet, digits, field: tablet.getByLabel("The eight digits") };
}

/** The page is told that it happened at `timestamp`, however long the test takes. */
async function tapSignIn(page: Page, timestamp: number) {
  const box = (await page.getByRole("button", { name: "Sign in" }).boundingBox())!;
  const tap = {
    x: box.x + box.width / 2,
    y: box.y + box.height / 2,
    button: "left",
    clickCount: 1,
    timestamp,
  } as const;
  const browser = await page.context().newCDPSession(page);
  await browser.send("Input.dispatchMouseEvent", { type: "mousePressed", ...tap });
  await browser.send("Input.dispatchMouseEvent", { type: "mouseReleased", ...tap });
}

test("a quick second tap on Sign in counts if the digits were corrected in between", async () => {
  const { tablet, digits, field } = await atTheForm();
  await field.fill(digits === "0000 0000" ? "11111111" : "00000000");
  const first = Date.now() / 1000;
  await tapSignIn(tablet, first);
  await comesToSay(tablet, "Those digits are wrong");
  await field.fill(digits);
  await tapSignIn(tablet, first + 0.3);
  await tablet.getByRole("button", { name: "cook" }).waitFor();
});

test("digits that are half typed outlast an answer that the peer misses", async () => {
  const { tablet, field } = await atTheForm();
  await field.fill("1234");
  await tablet.route("**/v1/status*", (route) => route.abort());
  await comesToSay(tablet, "Waiting for Driftline");
  await tablet.unrouteAll();
  expect(await field.inputValue()).toBe("1234");
});

test.each([
  ["doctor", "Menu: "],
  ["Cook", "Menu: soup"],
])("a removed person's typing is saved only if they come back, and now %s signs in", async (next, text) => {
  const peer = await lonePeer();
  await peer.create("menu.md", "Menu: ");
  const codes = async (name: string) => JSON.parse(await peer.command("people", "add", name, "--json"));
  const tablet = await (await newProfile()).newPage();
  let isInReach = true;
  await tablet.routeWebSocket(/live/, (socket) => (isInReach ? socket.connectToServer() : socket.close()));
  await tablet.goto(`${(await codes("cook")).link}&to=${encodeURIComponent(docLink("menu.md").slice(1))}`);
  await comesToSay(tablet, "Menu:");
  await tablet.locator(".cm-content").press("ControlOrMeta+End");
  isInReach = false;
  await peer.kill();
  await tablet.keyboard.type("soup");
  await peer.start();
  await peer.command("people", "remove", "cook");
  await comesToSay(tablet, "You are signed out, so it is not saved");
  isInReach = true;
  await tablet.getByLabel("The eight digits").fill((await codes(next)).digits);
  await tablet.getByRole("button", { name: "Sign in" }).click();
  await tablet.getByRole("button", { name: next, exact: true }).waitFor();
  if (next === "doctor") {
    await comesToSay(tablet, "Someone else typed it");
    await tablet.getByRole("button", { name: "Discard" }).waitFor();
    await becomesSaved(tablet);
  }
  await expect.poll(() => peer.text("menu.md")).toBe(text);
});

test("adding a name that is there already changes nobody's rights", async () => {
  const peer = await lonePeer();
  await peer.command("people", "add", "cadet", "--read-only");
  const owner = await visit(peer, "#/people");
  await owner.getByRole("button", { name: "Add a person" }).click();
  await owner.getByLabel("Their name").fill("Cadet");
  await owner.getByRole("button", { name: "Show their code" }).click();
  await comesToSay(owner, "cadet is here already, and may only read");
  await isUsable(owner);
  expect(await peer.ask("GET", "/people")).toMatchObject([{ name: "cadet", role: "read" }]);
});
