import { expect, test } from "vitest";
import { visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

test("search finds a phrase, needs no accents, and selects the words as they were written", async () => {
  const peer = await lonePeer();
  await peer.create("birds.md", "🐧 Près de Tromsø: one Ade\u0301lie colony.");
  await peer.create("huts.md", "The colony is far from Adelie Land.");
  const page = await visit(peer);
  async function search(words: string) {
    await page.locator("#search").fill(words);
    await page.locator(`[data-words='${words}']`).waitFor();
    return page.locator(".listing b").allTextContents();
  }
  expect(await search("adélie colony")).toEqual(["birds.md", "huts.md"]);
  expect(await search("tromso")).toEqual(["birds.md"]);
  expect(await search('"adelie colony"')).toEqual(["birds.md"]);
  await page.locator(".hit").click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("Ade\u0301lie colony");
});

test("a hit selects its words, though the text has changed since the search", async () => {
  const peer = await lonePeer();
  await peer.create("krill.md", "Dense swarm at 40 m.");
  const page = await visit(peer);
  await page.locator("#search").fill("swarm");
  await page.locator(".hit").waitFor();
  await peer.edit("krill.md", [0, 0, "Noon. "]);
  await page.locator(".hit").click();
  await expect.poll(() => page.evaluate(() => getSelection()!.toString())).toBe("swarm");
});

test("Enter opens a phrase where it was found, though the same words have since been written nearer its old place", async () => {
  const peer = await lonePeer();
  await peer.create("krill.md", "Dense swarm at 40 m.");
  const page = await visit(peer);
  await page.locator("#search").fill("dense swarm");
  await page.locator("[data-words='dense swarm']").waitFor();
  await peer.edit("krill.md", [0, 0, "Dense swarm at 10 m.\n"]);
  await page.keyboard.press("Enter");
  const selected = () => [getSelection()!.toString(), getSelection()!.anchorNode?.textContent];
  await expect.poll(() => page.evaluate(selected)).toEqual(["Dense swarm", "Dense swarm at 40 m."]);
});

test("an Enter that comes before the results opens their best hit, and not one of earlier words", async () => {
  const peer = await lonePeer();
  await peer.create("birds.md", "Petrels.");
  await peer.create("huts.md", "Stove.");
  const page = await visit(peer);
  await page.locator("#search").fill("petrels");
  await page.locator('[data-words="petrels"]').waitFor();
  let release!: () => void;
  const pressed = new Promise<void>((resolve) => (release = resolve));
  await page.route("**/v1/search*", (route) => pressed.then(() => route.continue()));
  await page.locator("#search").fill("stove");
  await page.keyboard.press("Enter");
  release();
  await expect.poll(() => page.locator(".cm-content").allTextContents()).toEqual(["Stove."]);
});
