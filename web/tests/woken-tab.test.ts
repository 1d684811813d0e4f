// Away from the peer's own machine a browser has no locks, so a tab that is busy for long is taken for dead.

import type { Page, Route, WebSocketRoute } from "playwright-core";
import { expect } from "vitest";
import { comesToSay, comesToShow, newProfile, openDoc, testInChromium } from "./support/browser";
import { lonePeer, type Peer } from "./support/fleet";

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

async function withoutLocks(peer: Peer): Promise<Peer> {
  await peer.restartWith((settings) => settings.replace("allowed_hosts = []", 'allowed_hosts = ["hut"]'));
  return Object.assign(Object.create(peer), {
    url: peer.url.replace("127.0.0.1", "hut"),
    ask: peer.ask.bind(peer),
  });
}

async function blockUntil(page: Page, done: () => Promise<void>): Promise<void> {
  const blocking = new Promise<Route>((resolve) => void page.route("**/busy", resolve));
  const task = page.evaluate(() => {
    const request = new XMLHttpRequest();
    request.open("GET", "/busy", false);
    request.send();
  });
  const block = await blocking;
  await done();
  await block.fulfill();
  await task;
}

testInChromium("a woken tab types behind its own words, though another tab's edit of them is on its way", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.create(DOC, "Day 1. ");
  const hut = await withoutLocks(peer);
  const [heir, page] = [await openDoc(hut, DOC, profile), await openDoc(hut, DOC, profile)];
  const [{ held: words }, wire] = [await wireOf(heir, "Day 2."), await wireOf(page, "!")];
  wire.isCut = true;
  for (const socket of wire.sockets) await socket.close();
  await page.keyboard.type("Day 2.");
  await comesToSay(heir, "Not yet saved");

  await blockUntil(page, () => expect.poll(() => words.length).toBeGreaterThan(0));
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

testInChromium.for(["before", "after"])("a woken tab types on in its new entry, %s that is back", async (when) => {
  const [peer, profile, old] = [await lonePeer(), await newProfile(), "## 2020-01-01 08:00 UTC, ada\n\nCalm.\n"];
  await peer.create(DOC, old);
  const hut = await withoutLocks(peer);
  const [heir, page] = [await openDoc(hut, DOC, profile), await openDoc(hut, DOC, profile)];
  const wire = await wireOf(page, "nothing is held");
  wire.isCut = true;
  for (const socket of wire.sockets) await socket.close();
  await page.keyboard.press("F2");
  await page.keyboard.type("Wind 1");
  await comesToSay(heir, "Not yet saved");
  await blockUntil(page, () => expect.poll(() => peer.text(DOC)).toContain("Wind 1"));
  const saved = await peer.text(DOC);
  await comesToShow(page, old);
  wire.isCut = when === "before";
  if (when === "after") await comesToShow(page, saved);
  await page.keyboard.type("0 kn");
  wire.isCut = false;
  await peer.comesToShow(DOC, saved.replace("Wind 1", "Wind 10 kn"));
  await page.keyboard.type(".");
  await peer.comesToShow(DOC, saved.replace("Wind 1", "Wind 10 kn."));
});
