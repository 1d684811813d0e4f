// Away from the peer's own machine a browser has no locks, so a tab that is busy for long is taken for dead.

import type { Page, Route, WebSocketRoute } from "playwright-core";
import { expect } from "vitest";
import { comesToSay, comesToShow, newProfile, openDoc, testInChromium } from "./support/browser";
import { lonePeer } from "./support/fleet";

const DOC = "log.md";

/** The sockets of `page`. Its edits that have these `words` are `held` until the test sends them on. */
async function wireOf(page: Page, words: string) {
  const wire = { held: [] as (() => void)[], sockets: [] as WebSocketRoute[], isCut: false };
  await page.routeWebSocket(/./, (socket) => {
    if (wire.isCut) return socket.close();
    const peer = socket.connectToServer();
    wire.sockets.push(socket);
    // What is on its way arrives though its sender has hung up.
    socket.onClose(() => {});
    socket.onMessage((it) => (it.includes(words) ? wire.held.push(() => peer.send(it)) : peer.send(it)));
  });
  await page.reload();
  await page.locator(".cm-content").press("ControlOrMeta+End");
  return wire;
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
  const [{ held: words }, wire] = [await wireOf(heir, "Day 2."), await wireOf(page, "!")];
  wire.isCut = true;
  for (const socket of wire.sockets) await socket.close();
  await page.keyboard.type("Day 2.");
  await comesToSay(heir, "Not yet saved");

  const blocking = new Promise<Route>((resolve) => void page.route("**/busy", resolve));
  const task = page.evaluate(() => {
    const request = new XMLHttpRequest();
    request.open("GET", "/busy", false);
    request.send();
  });
  const block = await blocking;
  await expect.poll(() => words.length).toBeGreaterThan(0);
  await block.fulfill();
  await task;
  await comesToShow(page, "Day 1. ");
  await page.keyboard.type("!");
  wire.isCut = false;
  await expect.poll(() => wire.held.length).toBeGreaterThan(0);
  words[0]();
  await peer.comesToShow(DOC, "Day 1. Day 2.");
  wire.held[0]();
  await peer.comesToShow(DOC, "Day 1. Day 2.!");
  await comesToShow(page, "Day 1. Day 2.!");
});
