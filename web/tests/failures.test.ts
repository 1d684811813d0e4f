// The page calls typing saved only once the peer has said so.

import { expect, test } from "vitest";
import { docLink } from "../src/route";
import { comesToSay, newProfile, openDoc, shown, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

const DOC = "log.md";

test("a browser that is too old is told so, and gets no editor", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.create(DOC, "Day 1.");
  await profile.addInitScript(() => Reflect.deleteProperty(String.prototype, "toWellFormed"));
  const page = await visit(peer, docLink(DOC), profile);
  await comesToSay(page, /too old.*/);
  await comesToSay(page, "Firefox 119");
  // The page's first act is to take the code out of the address. So the link still works in another browser.
  expect([page.url(), await page.locator(".frame").count()]).toEqual([expect.stringContaining("#code="), 0]);
});

test("after a key has thrown, nothing is called saved and no more is taken", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.");
  const page = await openDoc(peer, DOC, await newProfile({}, /toWellFormed/));
  await page.evaluate(() => Reflect.deleteProperty(String.prototype, "toWellFormed"));
  await page.keyboard.type("!");
  await comesToSay(page, "your last typing may not be saved");
  await comesToSay(page, "Read only");
  await page.keyboard.type("?");
  expect(await page.locator(".save-state").textContent()).toBe("Not saving: the page has failed");
  expect([await shown(page), await peer.text(DOC)]).toEqual(["Day 1.!", "Day 1."]);
});

test("a key that the peer has not answered is not called saved even for a moment", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Day 1.");
  const page = await openDoc(peer, DOC);
  const state = page.locator(".save-state");
  await state.evaluate((line) => {
    const note = () => line.dataset.pending === "true" && (document.body.dataset.said ??= line.textContent);
    new MutationObserver(note).observe(line, { attributes: true });
  });
  await page.keyboard.type("!");
  await expect.poll(() => page.locator("body").getAttribute("data-said")).not.toBeNull();
  expect(await page.locator("body").getAttribute("data-said")).toBe("Saving…");
  await comesToSay(page, "Saved on this laptop");
});
