// `make bench-page`: opening a large document, typing in it while edits arrive, and searching a full library.

import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Patch } from "../src/peer/types";
import { docLink, previewLink } from "../src/route";
import { formatSpan, parseSpan, Runs } from "../src/sync/runs";
import { becomesSaved, newProfile, visit } from "./support/browser";
import { Chance } from "./support/chance";
import { lonePeer, type Peer, scratchFolder, stationAndShip } from "./support/fleet";

const FRAME_MS = 1000 / 60;
const DOC = "season.md";

const chance = new Chance(Date.now());
const syllables = ["ka", "ri", "lo", "sn", "ow", "ice", "flo", "e", "dri", "ft", "pe", "tre", "gal", "mo", "ur", "se"];
const vocabulary = Array.from({ length: 5000 }, () => [1, 2, 3].map(() => chance.pick(syllables)).join(""));
const word = () => vocabulary[chance.below(1 + chance.below(vocabulary.length))];

async function linkAt(peer: Peer, position: number): Promise<string> {
  const { runs } = await peer.ask<{ runs: string[] }>("POST", `/docs/${DOC}/compare`, { earlier: null, runs: true });
  return `${docLink(DOC)}&after=${formatSpan(Runs.of(runs.map(parseSpan)).slice(position - 1, position)[0])}`;
}

function logbook(length: number): string {
  let text = "";
  while (text.length < length) {
    const prose = Array.from({ length: 10 + chance.below(60) }, word).join(" ");
    text += `## Day ${chance.below(365)}, ${word()}\n\n${prose} **${word()}** 🐧\n\n- ${word()} −12 °C\n- ${word()}\n\n`;
  }
  return text;
}

/** Prints the spread, and returns its 99th percentile: the worst, where there are fewer than a hundred. */
function show(what: string, milliseconds: number[]): number {
  const sorted = milliseconds.toSorted((a, b) => a - b);
  const [median, p99, worst] = [0.5, 0.99, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]);
  const figures = `median ${median.toFixed(1)}, p99 ${p99.toFixed(1)}, worst ${worst.toFixed(1)} ms`;
  process.stdout.write(`${what}: ${figures} (${sorted.length} samples)\n`);
  return p99;
}

/** Runs in the page. A key's work is its wait for the main thread, its handling, and the frame that draws it. */
function timeKeys() {
  const keys = { work: [] as number[], toPaint: [] as number[] };
  let pressed: number | undefined;
  let handled: { pressed: number; at: number }[] = [];
  addEventListener("keydown", (event) => (pressed = event.timeStamp), true);
  // CodeMirror's own observer is older, so it has done its work by the time that this one is called.
  new MutationObserver(() => {
    if (pressed !== undefined) handled.push({ pressed, at: performance.now() });
    pressed = undefined;
  }).observe(document.querySelector(".cm-content")!, { subtree: true, childList: true, characterData: true });
  requestAnimationFrame(function frame() {
    requestAnimationFrame(frame);
    const [start, drawn, afterPaint] = [performance.now(), handled, new MessageChannel()];
    handled = [];
    afterPaint.port1.onmessage = () => {
      for (const key of drawn) {
        keys.work.push(key.at - key.pressed + performance.now() - start);
        keys.toPaint.push(performance.now() - key.pressed);
      }
    };
    afterPaint.port2.postMessage(null);
  });
  return keys;
}

/** Milliseconds since the page began to load, at the frame after `selector` first matches. */
async function drawnAt(page: Page, selector: string): Promise<number> {
  const isDrawn = (selector: string) => document.querySelector(selector) && new Promise(requestAnimationFrame);
  await page.waitForFunction(isDrawn, selector);
  return page.evaluate(() => performance.now());
}

test("a 1 MB document opens in under a second, and takes typing within a frame", async () => {
  const { station, ship } = await stationAndShip();
  const text = logbook(1_000_000);
  await station.create(DOC, text);
  await expect.poll(async () => (await ship.text(DOC)).length).toBe(text.length);

  const opens = [];
  for (let round = 0; round < 10; round++) {
    await ship.kill();
    await ship.start();
    const page = await visit(ship, docLink(DOC));
    opens.push(await drawnAt(page, ".cm-line"));
    await page.close();
  }
  expect.soft(show("open, with a new browser profile and a restarted peer", opens)).toBeLessThan(1000);

  const length = [...text].length;
  for (const [where, position, withAuthors] of [
    ["in the middle", length >> 1, false],
    ["at the end", length, false],
    ["in the middle, coloured by author", length >> 1, true],
  ] as const) {
    const page = await visit(ship, await linkAt(ship, position));
    if (withAuthors) await page.getByRole("button", { name: "Authors" }).click();
    await page.locator(".cm-content").press("Enter");
    const keys = await page.evaluateHandle(timeKeys);
    let isTyping = true;
    const edits: Promise<void>[] = [];
    async function editFromAfar() {
      for (const start = performance.now(); isTyping;) {
        // Half of them land on the screen.
        const at = edits.length % 2 ? chance.below(length - 9) : position - 10 - chance.below(600);
        edits.push(station.edit(DOC, [at, chance.below(3), word().slice(0, 3)]));
        await sleep(start + edits.length * 25 - performance.now());
      }
    }
    const typed = Array.from({ length: 60 }, word).join(" ");
    await Promise.all([editFromAfar(), page.keyboard.type(typed, { delay: 50 }).then(() => (isTyping = false))]);
    await Promise.all([...edits, becomesSaved(page)]);
    await expect.poll(async () => (await ship.text(DOC)) === (await station.text(DOC))).toBe(true);

    const { work, toPaint } = await keys.jsonValue();
    expect.soft(show(`work for a key ${where}, among ${edits.length} remote edits`, work)).toBeLessThan(FRAME_MS);
    show("  from key to paint, with the wait for the next frame", toPaint);
    await page.close();
  }
});

test("the preview of a 1 MB checklist shows a change before it would be called out of date", async () => {
  const peer = await lonePeer();
  const item = (index: number) => `- [ ] Valve ${index}: ${Array.from({ length: 11 }, word).join(" ")}\n`;
  await peer.create(DOC, Array.from({ length: 10_000 }, (_, index) => item(index)).join(""));
  const page = await visit(peer, previewLink(DOC));
  show("open the preview", [await drawnAt(page, ".preview input")]);
  const delays = [];
  for (let round = 0; round < 5; round++) {
    const start = await page.evaluate(() => performance.now());
    await peer.edit(DOC, [0, 0, `- [ ] Pump ${round}\n`]);
    delays.push((await drawnAt(page, `[aria-label="Pump ${round}"]`)) - start);
  }
  expect.soft(show("show a change in the preview", delays)).toBeLessThan(2000);
});

test("a 1 MB document that has been edited all over opens in under a second too", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, logbook(900_000).replaceAll("🐧", "ab"));
  for (let end = 900_000; end > 0; end -= 9000) {
    await peer.edit(DOC, ...Array.from({ length: 1000 }, (_, index): Patch => [end - 9 * index - 1, 0, "e"]));
  }
  const opens = [];
  for (let round = 0; round < 10; round++) {
    const page = await visit(peer, await linkAt(peer, 500_000));
    opens.push(await drawnAt(page, ".cm-line"));
    if (round === 0) {
      await page.locator(".cm-content").press("Enter");
      const keys = await page.evaluateHandle(timeKeys);
      await page.keyboard.type(Array.from({ length: 40 }, word).join(" "), { delay: 50 });
      expect.soft(show("work for a key among 200,000 runs", (await keys.jsonValue()).work)).toBeLessThan(FRAME_MS);
    }
    await page.close();
  }
  expect(show("open 1 MB in 200,000 runs", opens)).toBeLessThan(1000);
});

test("a search of 2,000 documents answers in under 300 ms", async () => {
  const peer = await lonePeer();
  const library = scratchFolder();
  let total = 0;
  for (let index = 0; index < 2000; index++) {
    const text = logbook(index < 10 ? 1_000_000 : 500 + chance.below(1 + chance.below(60_000)));
    mkdirSync(join(library, `site-${index % 40}`), { recursive: true });
    writeFileSync(join(library, `site-${index % 40}`, `${word()}-${index}.md`), text);
    total += text.length;
  }
  await peer.command("import", library);
  await peer.kill();
  await peer.start();

  const page = await visit(peer, "#/", await newProfile());
  await page.getByPlaceholder("Search 2,000 documents").waitFor();
  const searches = [];
  for (let round = 0; round < 30; round++) {
    const words = [word(), `${word()} ${word()}`, `${chance.pick(syllables)} ${word().toUpperCase()}`][round % 3];
    const start = await page.evaluate(() => performance.now());
    await page.locator("#search").fill(words);
    searches.push((await drawnAt(page, `[data-words="${words}"]`)) - start);
  }
  show("the first search after a start", searches.slice(0, 1));
  expect(show(`search of ${Math.round(total / 1e6)} MB, from input to results drawn`, searches)).toBeLessThan(300);
});

test("a report of ten thousand edits reads as a few passages", async () => {
  const { station, ship, link } = await stationAndShip();
  const text = logbook(50_000).replaceAll("🐧", "");
  await station.create(DOC, text);
  await ship.comesToShow(DOC, text);
  link.isCut = true;
  await station.edit(DOC, [20_000, 5000, ""]);
  for (let burst = 50; burst > 0; burst--) {
    for (let key = 0; key < 200; key++) await ship.edit(DOC, [burst * 900 + key, 0, chance.pick([..."etaoin "])]);
  }
  await station.command("remove", "bo");
  await expect.poll(async () => (await station.status()).markers).toBe(0);
  link.isCut = false;
  await expect.poll(async () => (await ship.status()).reports).toBe(10_000);

  const page = await visit(ship, "#/report");
  const opening = await drawnAt(page, ".excerpt");
  const passages = await page.locator(".passage").count();
  show(`open a report of 10,000 edits, as ${passages} passages`, [opening]);
  expect(passages).toBeLessThanOrEqual(10);
});
