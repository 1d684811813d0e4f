// Tabs that take living tabs for dead, against a real peer. Two tabs may then send one piece of typing, so the list may
// repeat what was saved. But nothing may be saved twice, or be neither saved nor listed, and that goes for deletes
// too. It runs if `RUNS` is set.

import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ChangeSet } from "@codemirror/state";
import { expect, test } from "vitest";
import { Tab } from "../../src/sync/tab";
import { Chance } from "../support/chance";
import { lonePeer, type Peer } from "../support/fleet";
import { Profile } from "./typist";
import { Wire } from "./wire";

const RUNS = Number(process.env.RUNS ?? 50);
const FIRST = Number(process.env.FIRST ?? randomInt(1e9));
const RUNS_AT_ONCE = 50;
const STEPS = 100;

function openTab(peer: Peer, doc: string, store: Profile, chance: Chance) {
  const wires: Wire[] = [];
  const state = { isClosed: false, shutUntil: 0 };
  function openSocket() {
    if (state.isClosed) return { close() {} };
    wires.push(new Wire(peer, chance, () => {}));
    if (Date.now() < state.shutUntil) wires.at(-1)!.cut();
    return wires.at(-1);
  }
  const tab = new Tab({
    store,
    locks: { hold() {}, tryHold: async () => true },
    openSocket: () => openSocket() as unknown as WebSocket,
    now: Date.now,
    peerKey: () => "ship",
    noteSaved() {},
  });
  return {
    tab,
    session: tab.open(doc),
    drop: (forMs: number) => ((state.shutUntil = Date.now() + forMs), wires.splice(0).forEach((wire) => wire.cut())),
    close: () => ((state.isClosed = true), wires.splice(0).forEach((wire) => wire.close())),
  };
}

async function run(peer: Peer, seed: number): Promise<void> {
  const [doc, store, chance] = [`log-${seed}`, new Profile(), new Chance(seed)];
  await peer.create(doc, "");
  const tabs = Array.from({ length: 2 + chance.below(2) }, () => openTab(peer, doc, store, chance));
  const kept = new Set<string>();
  for (let step = 0; step < STEPS; step++) {
    await sleep(chance.pick([0, 10, 50, 200]));
    const index = chance.below(tabs.length);
    const { tab, session, drop, close } = tabs[index];
    const action = chance.pick(["type", "type", "type", "type", "type", "adopt", "adopt", "refresh", "drop", "close"]);
    if (action === "adopt") await tab.adoptDrafts();
    if (action === "refresh") tab.refresh();
    if (action === "drop") drop(chance.pick([0, 1000]));
    if (action === "close" && chance.below(3) === 0) (close(), (tabs[index] = openTab(peer, doc, store, chance)));
    if (action !== "type" || !session.hasText.value) continue;
    const { shown } = session.replica;
    const from = chance.pick([shown.length, chance.below(shown.length + 1)]);
    const to = Math.min(shown.length, from + chance.pick([0, 0, 1, 2]));
    const insert = chance.pick([String.fromCodePoint(0x4e00 + step), ""].slice(0, to > from ? 2 : 1));
    for (const character of shown.sliceString(from, to)) kept.delete(character);
    if (insert) kept.add(insert);
    session.type(ChangeSet.of({ from, to, insert }, shown.length));
  }

  const [{ tab }] = tabs;
  const isIdle = () => tabs.every(({ tab }) => (tab.refresh(), tab.pending.value.length === 0));
  await expect
    .poll(async () => isIdle() && (await tab.adoptDrafts(), isIdle()) && !tab.draftsElsewhere.value)
    .toBe(true);
  const text = [...(await peer.text(doc))];
  const listed = tab.unsaved.entries.value.flatMap(({ typing }) => typing.flatMap(({ text }) => [...text]));
  const struck = tab.unsaved.entries.value.flatMap(({ typing }) => typing.flatMap(({ deleted }) => [...deleted]));
  tabs.forEach(({ close }) => close());
  const doubled = text.filter((character, index) => text.indexOf(character) < index);
  const lost = [...kept].filter((character) => !text.includes(character) && !listed.includes(character));
  const stayed = text.filter((it) => !kept.has(it) && !listed.includes(it) && !struck.includes(it));
  expect({ seed, doubled, lost, stayed }).toEqual({ seed, doubled: [], lost: [], stayed: [] });
}

const firsts = Array.from({ length: Math.ceil(RUNS / RUNS_AT_ONCE) }, (_, batch) => FIRST + batch * RUNS_AT_ONCE);

test.runIf(process.env.RUNS).each(firsts)(
  "typing that tabs take from each other is saved once or listed, from seed %i",
  async (first) => {
    const peer = await lonePeer();
    const runs = await Promise.allSettled(Array.from({ length: RUNS_AT_ONCE }, (_, index) => run(peer, first + index)));
    expect(runs.flatMap((run) => (run.status === "rejected" ? [run.reason.actual ?? run.reason] : []))).toEqual([]);
  },
);
