// Away from the peer's own machine a browser has no locks, so a tab that is busy for long is taken for dead.

import type { Page, Route } from "playwright-core";
import { expect } from "vitest";
import { comesToSay, comesToShow, newProfile, openDoc, testInChromium } from "./support/browser";
import { lonePeer } from "./support/fleet";

const DOC = "log.md";

/** The edits of `page` that have these `words` stay on their way until the test sends them on. */
async function holdEdits(page: Page, words: string): Promise<(() => void)[]> {
  const held: (() => void)[] = [];
  await page.routeWebSocket(/./, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((it) => (it.includes(words) ? held.push(() => peer.send(it)) : peer.send(it)));
  });
  await page.reload();
  await page.locator(".cm-content").press("ControlOrMeta+End");
  return held;
}

testInChromium("a woken tab types behind its own words, though another tab's edit of them is on its way", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.create(DOC, "Day 1. ");
  await peer.restartWith((settings) => settings.replace("allowed_hosts = []", 'allowed_hosts = ["hut"]'));
  const hut = Object.assign(Object.create(peer), {
    url: peer.url.replace("127.0.0.1", "hut"),
    ask: peer.ask.bind(peer),
  });
  const [heir, page] = [await openDoc(hut, DOC, profile), await openDoc(hut, DOC, profile)];
  const [words, keys] = [await holdEdits(heir, "Day 2."), await holdEdits(page, "!")];
  await peer.kill();
  await comesToSay(page, "This browser keeps your typing");
  await page.keyboard.type("Day 2.");
  await comesToSay(heir, "Not yet saved");

  const blocking = new Promise<Route>((resolve) => void page.route("**/busy", resolve));
  const task = page.evaluate(() => {
    const request = new XMLHttpRequest();
    request.open("GET", "/busy", false);
    request.send();
  });
  const block = await blocking;
  await peer.start();
  await expect.poll(() => words.length).toBeGreaterThan(0);
  await block.fulfill();
  await task;
  await page.keyboard.type("!");
  await expect.poll(() => keys.length).toBeGreaterThan(0);
  words[0]();
  await peer.comesToShow(DOC, "Day 1. Day 2.");
  keys[0]();
  await peer.comesToShow(DOC, "Day 1. Day 2.!");
  await comesToShow(page, "Day 1. Day 2.!");
});
