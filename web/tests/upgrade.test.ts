// What earlier builds left in a browser, and the Fleet screen in mid-upgrade. See docs/upgrading.md.

import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "vitest";
import { comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { freePort, Peer } from "./support/fleet";

const KEPT = "../rigs/upgrade/kept";

async function keptPeer(format: string, fleet: string, name: string): Promise<Peer> {
  const peer = new Peer(name, "");
  execFileSync("tar", ["-xzof", join(KEPT, format, `${fleet}.tar.gz`), "-C", peer.dir, "--strip-components=1", name]);
  execFileSync("node", ["../rigs/upgrade/original.mjs", peer.dir]);
  const [http, config] = [`127.0.0.1:${await freePort()}`, join(peer.dir, "config.toml")];
  const settings = readFileSync(config, "utf8").replace(/^http = .*/m, `http = "${http}"`);
  writeFileSync(config, settings.replace(/^listen = .*/m, 'listen = "127.0.0.1:0"'));
  peer.url = `http://${http}`;
  peer.token = readFileSync(join(peer.dir, "api-token"), "utf8").trim();
  await peer.start();
  return peer;
}

test.each(readdirSync(KEPT))("typing that the page of format %s left in the browser is handed in", async (format) => {
  const { draft, together } = JSON.parse(readFileSync(join(KEPT, format, "lone.json"), "utf8"));
  const peer = await keptPeer(format, "lone", "solo");
  const localStorage = Object.entries<string>(draft.storage).map(([name, value]) => ({ name, value }));
  const profile = await newProfile({ storageState: { cookies: [], origins: [{ origin: peer.url, localStorage }] } });
  await visit(peer, "#/", profile);
  await peer.comesToShow(draft.doc, together[draft.doc] + draft.typed);
});

test("the Fleet screen of the first laptop to be upgraded lists the others", async () => {
  const page = await visit(await keptPeer("7", "fleet", "ada"), "#/fleet");
  await comesToSay(page, "Last seen with an older version: 7");
  await comesToSay(page, "bo at halley, wire format 14, a voter");
  await isUsable(page);
});
