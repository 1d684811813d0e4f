// The TypeScript package, as it is built, against real peers.

import { execFileSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import type * as Client from "../../src/client";
import { freePort, lonePeer, type Peer, stationAndShip } from "../support/fleet";

let open: typeof Client.open;

beforeAll(async () => {
  execFileSync("npm", ["run", "--silent", "build:client"]);
  ({ open } = await import(/* @vite-ignore */ new URL("../../client/dist/index.js", import.meta.url).href));
});

async function openAt({ url, token }: Peer, unsaved: Client.Unsaved[] = []): Promise<Client.LiveDocument> {
  const document = await open({ url, token, name: "log", onUnsaved: (it) => unsaved.push(it) });
  onTestFinished(() => document.close());
  return document;
}

test("an import map needs only the package's two modules", () => {
  expect(
    readdirSync("client/dist")
      .filter((name) => name.endsWith(".js"))
      .sort(),
  ).toEqual(["codemirror.js", "index.js"]);
});

test("edits on two peers meet, each once, though one peer is killed again and again", async () => {
  const { station, ship } = await stationAndShip();
  await station.create("log", "🐧\r\n");
  await ship.comesToShow("log", "🐧\r\n");
  const unsaved: Client.Unsaved[] = [];
  const [ashore, aboard] = [await openAt(station, unsaved), await openAt(ship, unsaved)];
  let mirror = aboard.text;
  aboard.onChange((changes) => (mirror = changes.apply(mirror)));
  const lines = ["🐧\r"];
  for (let number = 0; number < 60; number++) {
    for (const [side, document] of [ashore, aboard].entries()) {
      lines.push(`${side} ${number}`);
      const { from } = document.text.line(1 + ((7 * number) % document.text.lines));
      document.edit({ from, insert: `${lines.at(-1)}\n` });
    }
    mirror = aboard.text;
    if (number % 20 === 5) await ship.kill();
    else if (number % 20 === 10) await ship.start();
    else await new Promise((resolve) => setTimeout(resolve, 5));
  }
  await Promise.all([ashore.saved(), aboard.saved()]);
  await expect.poll(() => aboard.text.toString().split("\n").sort()).toEqual([...lines, ""].sort());
  await expect.poll(() => ashore.text.toString()).toBe(aboard.text.toString());
  expect([await station.text("log"), mirror.toString(), unsaved]).toEqual([
    ashore.text.toString(),
    aboard.text.toString(),
    [],
  ]);
});

test("typing whose line was deleted while the peer was away is handed back", async () => {
  const peer = await lonePeer();
  await peer.create("log", "one\ntwo\nthree\n");
  const unsaved: Client.Unsaved[] = [];
  const document = await openAt(peer, unsaved);
  const url = peer.url;
  await peer.kill();
  document.edit({ from: 5, insert: "!" });
  // So long that a try to connect fails.
  await new Promise((resolve) => setTimeout(resolve, 700));
  const port = String(await freePort());
  peer.url = url.replace(/\d+$/, port);
  await peer.restartWith((settings) => settings.replace(`"${url.slice(7)}"`, `"${peer.url.slice(7)}"`));
  await peer.edit("log", [3, 4, ""]);
  const elsewhere = peer.url;
  peer.url = url;
  await peer.restartWith((settings) => settings.replace(elsewhere.slice(7), url.slice(7)));
  await document.saved();
  expect(unsaved).toMatchObject([{ reason: "no-place", typing: [{ text: "!" }] }]);
  expect(document.text.toString()).toBe("one\nthree\n");
});

test("a missing document, a wrong token and a stopped peer are errors", async () => {
  const peer = await lonePeer();
  await expect(openAt(peer)).rejects.toThrow(/no such document|no document/i);
  await expect(open({ url: peer.url, token: "wrong", name: "log", onUnsaved() {} })).rejects.toThrow("token");
  await peer.kill();
  await expect(openAt(peer)).rejects.toThrow("no peer");
});
