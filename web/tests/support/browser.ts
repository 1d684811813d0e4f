// A real browser: Chromium, or Firefox in the project of that name. Neither can look up a name or use a proxy, so they
// reach only the tests' own peers. Both take "hut" for another machine.

import { execSync } from "node:child_process";
import axe from "axe-core";
import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  chromium,
  firefox,
  type Page,
} from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { docLink } from "../../src/route";
import type { Peer } from "./fleet";

export const PHONE = { viewport: { width: 375, height: 667 }, hasTouch: true };

export const IS_FIREFOX = process.env.TEST_BROWSER === "firefox";

/** For a test that needs what only Chromium lets a test do: compose, print, or crash a tab. */
export const testInChromium = test.skipIf(IS_FIREFOX);

/** Firefox reports these like uncaught errors, though nothing is thrown. */
const BROKEN_SOCKET = /^(Firefox can’t establish a connection to the server at|The connection to) ws:/;

const found = (script: string) => execSync(script, { encoding: "utf8" }).trim();

const launchingChromium = () => ({
  executablePath: found("./find-chromium"),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--no-proxy-server",
    "--host-resolver-rules=MAP hut 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ],
});

// This channel drives a stock Firefox. Playwright is held at 1.64, since 1.65 sends a command that Firefox 153 lacks.
const launchingFirefox = () => ({
  channel: "moz-firefox",
  executablePath: found("./find-firefox"),
  firefoxUserPrefs: {
    "network.proxy.type": 0,
    "network.dns.disabled": true,
    "network.dns.localDomains": "hut",
    "network.trr.mode": 5,
  },
});

const [kind, launching] = IS_FIREFOX ? [firefox, launchingFirefox] : [chromium, launchingChromium];

let browser: Browser;

beforeAll(async () => void (browser = await kind.launch(launching())));

afterAll(() => browser.close());

/** One person's browser. An uncaught error in any of its tabs fails the test, unless it is `expected`. */
export async function newProfile(options: BrowserContextOptions = {}, expected?: RegExp): Promise<BrowserContext> {
  const profile = await browser.newContext({ viewport: { width: 1280, height: 720 }, ...options });
  const errors: Error[] = [];
  profile.setDefaultTimeout(180_000);
  profile.on("weberror", (event) => BROKEN_SOCKET.test(event.error().message) || errors.push(event.error()));
  profile.on(
    "console",
    (line) => /Content Security Policy|CodeMirror/.test(line.text()) && errors.push(Error(line.text())),
  );
  onTestFinished(async () => {
    await profile.close();
    expect(errors.filter(({ message }) => !expected?.test(message))).toEqual([]);
  });
  return profile;
}

/** A browser of its own, which keeps its storage in `folder`. */
export async function profileOnDisk(folder: string): Promise<BrowserContext> {
  const profile = await kind.launchPersistentContext(folder, launching());
  profile.setDefaultTimeout(180_000);
  onTestFinished(() => profile.close());
  return profile;
}

/** Signs in the way that `driftline open` does. */
export async function visit(peer: Peer, link = "#/", profile?: BrowserContext): Promise<Page> {
  const page = await (profile ?? (await newProfile())).newPage();
  const { code } = await peer.ask<{ code: string }>("POST", "/sign-in-codes");
  await page.goto(`${peer.url}/#${new URLSearchParams({ code, to: link.slice(1) })}`);
  return page;
}

/** Opens a document, with the cursor at its end. */
export async function openDoc(peer: Peer, doc: string, profile?: BrowserContext): Promise<Page> {
  const page = await visit(peer, docLink(doc), profile);
  await page.locator(".cm-content").press("ControlOrMeta+End");
  return page;
}

/** What the user sees of a short document. */
export async function shown(page: Page): Promise<string> {
  return (await page.locator(".cm-line").allTextContents()).join("\n");
}

export async function comesToShow(page: Page, text: string): Promise<void> {
  await expect.poll(() => shown(page)).toBe(text);
}

export async function comesToSay(page: Page, words: string | RegExp): Promise<void> {
  await page.getByText(words).first().waitFor();
}

export async function becomesSaved(page: Page): Promise<void> {
  await page.locator('.save-state[data-pending="false"]').waitFor();
}

/** Contrast, labels and roles, and nothing that is too wide for the screen. */
export async function isUsable(page: Page): Promise<void> {
  await page.evaluate(() => Promise.allSettled(document.getAnimations().map((it) => it.finished)).then(() => {}));
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate<axe.AxeResults>(`axe.run({ runOnly: ["wcag2a", "wcag2aa"] })`);
  expect(violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`))).toEqual([]);
  const tooWide = await page
    .locator("html, main, dialog, .preview")
    .evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.tagName));
  expect(tooWide).toEqual([]);
}
