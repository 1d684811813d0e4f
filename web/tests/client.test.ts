import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { build, type Rolldown } from "vite";
import { expect, test } from "vitest";
import { newProfile } from "./support/browser";
import { lonePeer } from "./support/fleet";

async function boundEditor(text: string, expectedError?: RegExp) {
  const peer = await lonePeer();
  await peer.create("log", text);
  const lib = { entry: "tests/support/client-editor.ts", name: "editor", formats: ["iife" as const] };
  const built = await build({ configFile: false, logLevel: "error", build: { lib, write: false } });
  const page = await (await newProfile({ bypassCSP: true }, expectedError)).newPage();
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

test.each([
  ["dispatches", `editor.views[0].dispatch({ changes: { from: 0, insert: it.typing[0].text } })`, "XY"],
  ["edits", `editor.log.edit({ from: 0, insert: it.typing[0].text })`, "XY"],
  ["throws", `throw Error("no toast")`, ""],
])("a bound editor goes on saving after an onUnsaved that %s", async (_, handler, put) => {
  const { peer, page, shown } = await boundEditor("one\ntwo words\nthree", /no toast/);
  await page.evaluate(`editor.hooks.onUnsaved = (it) => { ${handler} }; 0`);
  // Until the line is deleted, the page's sockets lead nowhere.
  await page.evaluate(
    `Real = WebSocket; WebSocket = function (url, words) { return new Real(url + "/none", words) }; 0`,
  );
  await peer.kill();
  await expect.poll(() => page.evaluate("editor.log.isFresh")).toBe(false);
  await page.evaluate(
    `editor.views[0].dispatch({ changes: [{ from: 1, insert: "KEEP" }, { from: 7, insert: "XY" }] })`,
  );
  await peer.start();
  await peer.edit("log", [4, 10, ""]);
  await page.evaluate("WebSocket = Real; editor.log.saved()");
  expect(await page.evaluate("editor.unsaved")).toMatchObject([{ reason: "no-place", typing: [{ text: "XY" }] }]);
  expect(await peer.text("log")).toBe(`${put}oKEEPne\nthree`);
  await page.keyboard.press("ControlOrMeta+End");
  await page.keyboard.type("!");
  await peer.comesToShow("log", `${put}oKEEPne\nthree!`);
  expect(await shown()).toEqual([`${put}oKEEPne\nthree!`]);
});

test("an editor's change is carried over an edit of which it has yet to hear", async () => {
  const { peer, page, shown } = await boundEditor("todo: fuel\ndone: food\n");
  await page.evaluate(`void editor.log.onChange(() => {
    editor.log.edit([{ from: 0, to: 11 }, { from: 22, insert: "todo: fuel\\n" }]);
    const from = editor.views[0].state.doc.toString().indexOf("done: ");
    editor.views[0].dispatch({ changes: { from, to: from + 6 } });
  })`);
  await peer.edit("log", [22, 0, "x"]);
  await peer.comesToShow("log", "food\ntodo: fuel\nx");
  expect(await shown()).toEqual(["food\ntodo: fuel\nx"]);
});

test("a plugin may edit the document while its editor is taking a key", async () => {
  const { peer, page, shown } = await boundEditor("Log");
  await page.evaluate(`editor.addView(editor.ViewPlugin.define(() => ({
    update: (it) => it.transactions[0]?.isUserEvent("input") && editor.log.edit({ from: editor.log.text.length, insert: "." }),
  }))); editor.views[1].focus()`);
  await page.keyboard.type("A ");
  await peer.comesToShow("log", "A Log..");
  expect(await shown()).toEqual(["A Log..", "A Log.."]);
});

test.each([
  ["an emoji that comes in halves", `put("\\ud83d"); put("\\ude00")`, "Log😀"],
  ["half of an emoji, past the filters", `put("\\ud83d", { filter: false })`, "Log\ufffd"],
  ["half of an emoji in an edit", `editor.log.edit({ from: 3, insert: "\\ud83d" })`, "Log\ufffd"],
  [
    "a change that also reconfigures it",
    `put("s", { effects: editor.StateEffect.reconfigure.of(editor.syncWith(editor.log)) })`,
    "Logs",
  ],
])("a bound editor shows what is saved after %s", async (_, steps, text) => {
  const { peer, page, shown } = await boundEditor("Log");
  await page.evaluate(`const [view] = editor.views;
    const put = (insert, more) => view.dispatch({ changes: { from: view.state.doc.length, insert }, ...more });
    ${steps}; editor.log.saved()`);
  expect([await peer.text("log"), await shown()]).toEqual([text, [text]]);
});

test("an editor that goes back to a stale state hands back what it is given", async () => {
  const { peer, page } = await boundEditor("Log", /does not begin with/);
  await page.evaluate(`const [view] = editor.views, kept = view.state;
    view.setState(editor.EditorState.create());
    editor.log.edit({ from: 0, to: 1, insert: "F" });
    view.setState(kept);
    view.dispatch({ changes: { from: 0, insert: "Ice" } });
    editor.log.saved()`);
  expect(await page.evaluate("editor.unsaved")).toMatchObject([{ reason: "refused", typing: [{ text: "Ice" }] }]);
  expect(await peer.text("log")).toBe("Fog");
});

test("typing is handed back once the peer has another token", async () => {
  const { peer, page } = await boundEditor("Log");
  await peer.kill();
  await expect.poll(() => page.evaluate("editor.log.isFresh")).toBe(false);
  await page.keyboard.type("Ice");
  peer.token = [...peer.token].reverse().join("");
  writeFileSync(join(peer.dir, "api-token"), peer.token);
  await peer.start();
  await expect
    .poll(() => page.evaluate("editor.unsaved"))
    .toMatchObject([{ reason: "refused", detail: "the peer no longer takes this token", typing: [{ text: "Ice" }] }]);
  await page.evaluate("editor.log.saved()");
});
