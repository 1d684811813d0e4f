import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { comesToSay, isUsable, visit } from "./support/browser";
import { lonePeer } from "./support/fleet";

test("a loss is shown until its user dismisses it", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "");
  await peer.ask("POST", "/docs/log.md/append", { id: "a-request-to-lose", text: "Day 1." });
  await peer.kill("SIGTERM");
  const blobs = join(peer.dir, "data", "blobs.redb");
  rmSync(join(peer.dir, "data", "blobs.parity"));
  writeFileSync(blobs, readFileSync(blobs, "latin1").replaceAll("a-request-to-lose", "A-request-to-lose"), "latin1");
  await peer.start();

  const page = await visit(peer);
  await page.getByRole("link", { name: "See what was lost" }).click();
  await comesToSay(page, /Some receipts or reports were damaged/);
  await isUsable(page);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await comesToSay(page, "Nothing is lost");
  expect((await peer.status()).losses).toBe(0);
});
