import { build, type Rolldown } from "vite";
import { expect, test } from "vitest";
import { newProfile } from "./support/browser";
import { lonePeer } from "./support/fleet";

async function boundEditor(text: string) {
  const peer = await lonePeer();
  await peer.create("log", text);
  const lib = { entry: "tests/support/client-editor.ts", name: "editor", formats: ["iife" as const] };
  const built = await build({ configFile: false, logLevel: "error", build: { lib, write: false } });
  const page = await (await newProfile({ bypassCSP: true })).newPage();
  await page.goto(`${peer.url}/browser-check.js`);
  await page.addScriptTag({ content: (built as Rolldown.RolldownOutput[])[0].output[0].code });
  await page.evaluate(`editor.show("${peer.token}")`);
  return { peer, page, shown: () => page.evaluate("editor.views.map((it) => it.state.doc.toString())") };
}

test("an editor that is bound by the package saves typing, and shows others' edits after a restart", async () => {
  const { peer, page } = await boundEditor("\r\ntwo");
  await page.keyboard.type("one");
  await peer.comesToShow("log", "one\r\ntwo");
  await peer.kill();
  await page.keyboard.type("!");
  await peer.start();
  await peer.comesToShow("log", "one!\r\ntwo");
  await peer.edit("log", [9, 0, " three"]);
  await expect.poll(() => page.locator(".cm-line").last().textContent()).toBe("two three");
});

test.each([
  ["the page's own edit", `editor.log.edit({ from: 3, insert: " Fog." })`],
  ["an edit in a second editor", `editor.views[1].dispatch({ changes: { from: 3, insert: " Fog." } })`],
  [
    "a change that another extension calls remote",
    `editor.views[0].dispatch({ changes: { from: 3, insert: " Fog." }, annotations: editor.remote })`,
  ],
])("a bound editor goes on saving after %s", async (_, edit) => {
  const { peer, page, shown } = await boundEditor("Log");
  await page.evaluate(`editor.addView(); ${edit}`);
  await page.keyboard.type("Ice. ");
  expect(await shown()).toEqual(["Ice. Log Fog.", "Ice. Log Fog."]);
  await peer.comesToShow("log", "Ice. Log Fog.");
});

test("a listener that answers a change with an edit leaves every editor in step", async () => {
  const { peer, page, shown } = await boundEditor("Log");
  await page.evaluate(`editor.log.onChange(() => editor.log.edit({ from: 8, insert: " Seen." })); editor.addView()`);
  await peer.edit("log", [3, 0, " Fog."]);
  await peer.comesToShow("log", "Log Fog. Seen.");
  expect(await shown()).toEqual(["Log Fog. Seen.", "Log Fog. Seen."]);
});

test("typing in the editor of a closed document is handed back, and the editor takes no more", async () => {
  const { page, shown } = await boundEditor("Log");
  await page.evaluate("editor.log.close()");
  await page.keyboard.type("Ice");
  expect(await page.evaluate("editor.unsaved")).toMatchObject([{ reason: "refused", typing: [{ text: "I" }] }]);
  expect(await shown()).toEqual(["ILog"]);
});
