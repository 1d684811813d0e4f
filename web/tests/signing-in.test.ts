// Typing a person's digits on a tablet.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { comesToSay, newProfile } from "./support/browser";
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
