// Real Chromium, found on the PATH or named by $CHROMIUM.

import { execSync } from "node:child_process";
import axe from "axe-core";
import { type Browser, type BrowserContext, type BrowserContextOptions, chromium, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished } from "vitest";
import { docLink } from "../../src/route";
import type { Peer } from "./fleet";

export const PHONE = { viewport: { width: 375, height: 667 }, hasTouch: true };

let browser: Browser;

const launching = () => ({
  executablePath: execSync("./find-chromium", { encoding: "utf8" }).trim(),
  // The browser takes "hut" for another machine.
  args: ["--disable-gpu", "--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP hut 127.0.0.1"],
});

beforeAll(async () => void (browser = await chromium.launch(launching())));

afterAll(() => browser.close());

/** One person's browser. An uncaught error in any of its tabs fails the test. */
export async function newProfile(options: BrowserContextOptions = {}): Promise<BrowserContext> {
  const profile = await browser.newContext({ viewport: { width: 1280, height: 720 }, ...options });
  const errors: Error[] = [];
  profile.setDefaultTimeout(180_000);
  profile.on("weberror", (event) => errors.push(event.error()));
  profile.on(
    "console",
    (line) => /Content Security Policy|CodeMirror/.test(line.text()) && errors.push(Error(line.text())),
  );
  onTestFinished(async () => {
    await profile.close();
    expect(errors).toEqual([]);
  });
  return profile;
}

/** A browser of its own, which keeps its storage in `folder`. */
export async function profileOnDisk(folder: string): Promise<BrowserContext> {
  const profile = await chromium.launchPersistentContext(folder, launching());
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
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate<axe.AxeResults>(`axe.run({ runOnly: ["wcag2a", "wcag2aa"] })`);
  expect(violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`))).toEqual([]);
  expect(
    await page.evaluate(() => (document.querySelector("main") ?? document.body).scrollWidth - innerWidth),
  ).toBeLessThanOrEqual(0);
}
