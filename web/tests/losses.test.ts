import { expect, test } from "vitest";
import type { Loss } from "../src/peer/types";
import { comesToSay, isUsable, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

test("a loss is shown until its user dismisses it", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "");
  await peer.ask("POST", "/docs/log.md/append", { id: "a-request-to-lose", text: "Day 1." });
  await peer.kill("SIGTERM");
  peer.destroy("a-request-to-lose");
  await peer.start();

  const page = await visit(peer);
  await page.getByRole("link", { name: "See what was lost" }).click();
  await comesToSay(page, /Some receipts or reports were damaged/);
  expect(await page.locator("body").innerText()).not.toContain("driftline losses");
  await isUsable(page);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await comesToSay(page, "Nothing is lost");
  expect((await peer.status()).losses).toBe(0);
});

test("Dismiss takes only the losses that are drawn, and asks before it drops a text", async () => {
  const page = await visit(await lonePeer(), "#/fleet");
  const loss = { at: 0, doc: "log.md", kind: "given-up", id: null, detail: "" } as const;
  let losses = Array.from({ length: 10 }, (_, number): Loss => ({ ...loss, number, text: `Tank ${number}` }));
  await page.route("**/v1/losses", (route) => route.fulfill({ json: losses }));
  await page.route("**/v1/losses/dismiss", (route) => {
    losses = losses.filter(({ number }) => number > route.request().postDataJSON().through);
    return route.fulfill({ json: {} });
  });
  await comesToSay(page, /^Sites /);
  await page.evaluate(() => (location.hash = "/losses"));
  await page.getByRole("button", { name: "Dismiss" }).dblclick();
  await expect.poll(() => page.locator(".heading button").textContent()).toMatch("for good");
  expect(losses.length).toBe(10);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await expect.poll(() => page.locator(".excerpt").allTextContents()).toEqual(["Tank 8", "Tank 9"]);
});
