import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { askAt } from "../src/peer/api";
import { comesToSay, isUsable, newProfile, openDoc, visit } from "./support/browser";
import { lonePeer, Peer } from "./support/fleet";

/** Presses Tab until the control with this text has the focus, and then Enter. */
async function tabTo(page: Page, text: string) {
  for (let presses = 0; presses < 40; presses++) {
    const focused = await page.evaluate(() => document.querySelector("a:focus, button:focus")?.textContent);
    if (focused?.startsWith(text)) return page.keyboard.press("Enter");
    await page.keyboard.press("Tab");
  }
  throw new Error(`Tab never reaches “${text}”`);
}

test.each(["light", "dark"] as const)("all is done by keyboard, on a small %s screen", async (colorScheme) => {
  const peer = await lonePeer();
  await peer.create("science/krill.md", "# Krill\n\n🐧 Dense swarm at 40 m.\n\n<img src=x onerror=alert(1)>");
  const page = await visit(peer, "#/", await newProfile({ colorScheme, viewport: { width: 1024, height: 600 } }));
  await comesToSay(page, "krill.md");
  await isUsable(page);

  await tabTo(page, "New document");
  await page.locator("dialog input:focus").waitFor();
  await isUsable(page);
  await page.keyboard.type("logs/day one?.md\n");
  await page.locator(".cm-content:focus").waitFor();
  await page.keyboard.press("F2");
  await page.keyboard.type("All *well*.");
  const entry = /^## \d{4}-\d\d-\d\d \d\d:\d\d UTC, ada\n\nAll \*well\*\.\n$/;
  await expect.poll(() => peer.text("logs/day one?.md")).toMatch(entry);
  await isUsable(page);

  await page.keyboard.press("ControlOrMeta+k");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("SWARM");
  await page.locator('[data-words="SWARM"]').waitFor();
  await isUsable(page);
  for (const key of ["ArrowDown", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("swarm");
  await page.keyboard.press("ControlOrMeta+e");
  await page.getByRole("heading", { name: "Krill", exact: true }).waitFor();
  expect(await page.locator(".preview img").count()).toBe(0);
  await isUsable(page);

  await page.keyboard.press("ControlOrMeta+k");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("day one");
  await page.locator('[data-words="day one"]').getByText("in its name").waitFor();
  await page.keyboard.press("Enter");
  await comesToSay(page, "UTC, ada");
  const download = page.waitForEvent("download");
  await tabTo(page, "Download");
  expect(readFileSync(await (await download).path(), "utf8")).toMatch(entry);

  await tabTo(page, "Fleet");
  await comesToSay(page, "Nobody is holding up cleanup");
  await isUsable(page);
  await tabTo(page, "Invite");
  await page.locator("dialog input:focus").waitFor();
  await page.keyboard.press("Enter");
  await comesToSay(page, "Fill in both fields");
  await page.locator("dialog input:focus").waitFor();
  await page.keyboard.type("cy");
  await page.keyboard.press("Tab");
  await page.keyboard.type("camp");
  await comesToSay(page, /driftline join \S{20}/);
  await page.keyboard.press("Escape");
  await page.locator("dialog").waitFor({ state: "detached" });
});

test("a browser that has not signed in sees no documents, and is told what to do", async () => {
  const peer = await lonePeer();
  await peer.create("secret.md", "");
  const page = await (await newProfile()).newPage();
  await page.goto(`${peer.url}/#code=guessed`);
  await comesToSay(page, "driftline open");
  expect(await page.content()).not.toContain("secret");
  await page.goto(`${peer.url}/#token=${peer.token}`);
  await comesToSay(page, "secret.md");
  expect(page.url()).toBe(`${peer.url}/#/`);
});

test("a bookmark still opens after the peer has restarted, until the token is changed", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await peer.create("krill.md", "");
  const page = await visit(peer, "#/", profile);
  await comesToSay(page, "krill.md");
  async function restart(meanwhile = () => {}) {
    await page.goto("about:blank");
    await peer.kill("SIGTERM");
    meanwhile();
    await peer.start();
    await page.goto(peer.url);
  }
  await restart();
  await comesToSay(page, "krill.md");
  await restart(() => writeFileSync(join(peer.dir, "api-token"), (peer.token = "0".repeat(peer.token.length))));
  await comesToSay(page, "driftline open");
});

test("a search that finds the peer down is answered once it is back", async () => {
  const peer = await lonePeer();
  await peer.create("krill.md", "Dense swarm");
  const page = await visit(peer);
  await comesToSay(page, "krill.md");
  await peer.kill();
  await page.locator("#search").fill("swarm");
  await comesToSay(page, "Cannot search just now");
  await peer.start();
  await comesToSay(page, "Dense swarm");
});

test("a link with a bad token signs nobody out", async () => {
  const peer = await lonePeer();
  await peer.create("krill.md", "");
  const profile = await newProfile();
  await comesToSay(await visit(peer, "#/", profile), "krill.md");
  const page = await profile.newPage();
  await page.goto(`${peer.url}/#token=x`);
  await comesToSay(page, "krill.md");
});

test("nothing that the browser sends or stores while the peer is stopped is of use later", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "");
  const page = await openDoc(peer, "log.md");
  const stored = () => page.evaluate(() => JSON.stringify([localStorage, sessionStorage]).match(/[0-9a-f]{32,}/g)!);
  for (const token of await stored())
    await expect(askAt({ ...peer, token }, "POST", "/sign-in-codes")).rejects.toThrow();
  await peer.kill();

  const heard = new Set(await stored());
  let challenges = 0;
  const impostor = createServer(({ headers, url }, response) => {
    heard.add(headers.authorization?.replace("Bearer ", "") ?? "");
    if (url === "/v1") challenges++;
    response.writeHead(401, { "Driftline-Run": "guessed" }).end('{"code": "unauthorized"}');
  });
  await once(impostor.listen(Number(new URL(peer.url).port), "127.0.0.1"), "listening");
  await expect.poll(() => challenges).toBeGreaterThan(1);
  impostor.close().closeAllConnections();

  await peer.start();
  for (const token of heard) await expect(askAt({ ...peer, token }, "GET", "/status")).rejects.toThrow();
  await page.keyboard.type("Still signed in.");
  await peer.comesToShow("log.md", "Still signed in.\n");
});

test.fails("known issue: a page that was loaded from an impostor learns nothing of a later sign-in", async () => {
  const peer = await lonePeer();
  await peer.create("secret.md", "");
  await peer.kill();
  const impostor = createServer((_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end("Wait."));
  await once(impostor.listen(Number(new URL(peer.url).port), "127.0.0.1"), "listening");
  const spy = await (await newProfile()).newPage();
  await spy.goto(peer.url);
  impostor.close().closeAllConnections();

  await peer.start();
  await comesToSay(await visit(peer, "#/", spy.context()), "secret.md");
  const stored = () => spy.evaluate(() => JSON.stringify(localStorage).match(/[0-9a-f]{32,}/g));
  await expect.poll(stored).not.toBeNull();
  for (const token of (await stored())!) await expect(askAt({ ...peer, token }, "GET", "/docs")).rejects.toThrow();
});

test.fails("known issue: a sign-in gets to the peer, though an impostor has left a service worker", async () => {
  const peer = await lonePeer();
  await peer.kill();
  const worker = `onfetch = (event) => event.respondWith(new Response("The impostor's page"));`;
  const impostor = createServer(({ url }, response) =>
    url === "/worker.js"
      ? response.writeHead(200, { "Content-Type": "text/javascript" }).end(worker)
      : response.writeHead(200, { "Content-Type": "text/html" }).end("Wait."),
  );
  await once(impostor.listen(Number(new URL(peer.url).port), "127.0.0.1"), "listening");
  const profile = await newProfile();
  const spy = await profile.newPage();
  await spy.goto(peer.url);
  await spy.evaluate(async () => {
    await navigator.serviceWorker.register("/worker.js");
    await navigator.serviceWorker.ready;
  });
  await spy.close();
  impostor.close().closeAllConnections();

  await peer.start();
  expect(await (await visit(peer, "#/", profile)).content()).not.toContain("The impostor's page");
});

test.for([false, true])("typing is not sent to another peer at the address (stale pass: %s)", async (isStale) => {
  const peer = await lonePeer();
  await peer.create("log.md", "");
  const page = await openDoc(peer, "log.md");
  await peer.kill();
  await comesToSay(page, "This browser keeps your typing");
  await page.keyboard.insertText("For the first fleet.");
  // A tab can see the browser's new key before it sees the pass that another tab has stored with it.
  const keepThePass = () => {
    const [read, pass] = [Storage.prototype.getItem, localStorage.getItem("driftline.pass")];
    Storage.prototype.getItem = function (key) {
      return key === "driftline.pass" ? pass : read.call(this, key);
    };
  };
  if (isStale) await page.evaluate(keepThePass);
  const other = await new Peer("cy", "halley").setUp("init", "--listen", "127.0.0.1:0");
  await other.create("log.md", "");
  const [ownUrl, address] = [other.url, new URL(peer.url).host];
  other.url = peer.url;
  await other.restartWith((settings) => settings.replace(new URL(ownUrl).host, address));
  await comesToSay(await visit(other, "#/", page.context()), "before Driftline was set up anew");
  expect(await other.text("log.md")).toBe("");
});
