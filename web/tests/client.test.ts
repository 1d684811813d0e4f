import { build, type Rolldown } from "vite";
import { expect, test } from "vitest";
import { newProfile } from "./support/browser";
import { lonePeer } from "./support/fleet";

test("an editor that is bound by the package saves typing, and shows others' edits after a restart", async () => {
  const peer = await lonePeer();
  await peer.create("log", "\r\ntwo");
  const lib = { entry: "tests/support/client-editor.ts", name: "editor", formats: ["iife" as const] };
  const built = await build({ configFile: false, logLevel: "error", build: { lib, write: false } });
  const page = await (await newProfile({ bypassCSP: true })).newPage();
  await page.goto(`${peer.url}/browser-check.js`);
  await page.addScriptTag({ content: (built as Rolldown.RolldownOutput[])[0].output[0].code });
  await page.evaluate(`editor.show("${peer.token}")`);
  await page.keyboard.type("one");
  await peer.comesToShow("log", "one\r\ntwo");
  await peer.kill();
  await page.keyboard.type("!");
  await peer.start();
  await peer.comesToShow("log", "one!\r\ntwo");
  await peer.edit("log", [9, 0, " three"]);
  await expect.poll(() => page.locator(".cm-line").last().textContent()).toBe("two three");
});
