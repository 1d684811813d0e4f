// Tabs that take living tabs for dead, against a real peer. Two tabs may then send one piece of typing, so the list may
// repeat what was saved. But nothing may be saved twice, or be neither saved nor listed, and that goes for deletes
// too. Each editor must end up with the peer's text. The peer is killed now and then. `FIRST` is the first seed.

import { setTimeout as sleep } from "node:timers/promises";
import { ChangeSet, Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { Tab } from "../../src/sync/tab";
import { Chance } from "../support/chance";
import { lonePeer, type Peer } from "../support/fleet";
import { Profile } from "./typist";
import { Wire } from "./wire";

const RUNS = Number(process.env.RUNS ?? 50);
const FIRST = Number(process.env.FIRST ?? 1);
const RUNS_AT_ONCE = 50;
const STEPS = 100;
const PAUSE_MS = 1500;
const MOST_UPTIME_MS = 4000;

/** Each run leans to some of these. */
const ACTIONS = ["type", "adopt", "refresh", "drop", "drop at an edit", "pause", "close"] as const;

function openTab(peer: Peer, doc: string, store: Profile, chance: Chance) {
  const wires: Wire[] = [];
  const state = { isClosed: false, shutUntil: 0, dropsAtAnEdit: false };
  function openSocket() {
    if (state.isClosed) return { close() {} };
    const wire = new Wire(peer, chance, () => {});
    const send = wire.send.bind(wire);
    wire.send = (data) => {
      send(data);
      if (state.dropsAtAnEdit && JSON.parse(data).type === "edit") ((state.dropsAtAnEdit = false), wire.cut());
    };
    wires.push(wire);
    if (Date.now() < state.shutUntil) wire.cut();
    return wire;
  }
  const tab = new Tab({
    store,
    locks: { hold() {}, tryHold: async () => true },
    openSocket: () => openSocket() as unknown as WebSocket,
    now: Date.now,
    peerKey: () => "ship",
    noteSaved() {},
  });
  const [session, editor] = [tab.open(doc), { text: Text.empty }];
  session.onChanges = (changes) => (editor.text = changes.apply(editor.text));
  return {
    tab,
    session,
    editor,
    dropAtAnEdit: () => (state.dropsAtAnEdit = true),
    drop: (forMs: number) => ((state.shutUntil = Date.now() + forMs), wires.splice(0).forEach((wire) => wire.cut())),
    close: () => ((state.isClosed = true), wires.splice(0).forEach((wire) => wire.close())),
  };
}

async function run(peer: Peer, seed: number, restarts: Promise<void>): Promise<void> {
  const [doc, store, chance] = [`log-${seed}`, new Profile(), new Chance(seed)];
  const actions = ["type", "type", "type", "adopt", ...Array.from({ length: 8 }, () => chance.pick([...ACTIONS]))];
  const pausedUntil: number[] = [];
  const tabs = Array.from({ length: 2 + chance.below(2) }, () => openTab(peer, doc, store, chance));
  const kept = new Set<string>();
  for (let step = 0; step < STEPS; step++) {
    await sleep(chance.pick([0, 10, 50, 200]));
    const index = chance.below(tabs.length);
    if (Date.now() < pausedUntil[index]) continue;
    const { tab, session, editor, drop, dropAtAnEdit, close } = tabs[index];
    const action = chance.pick(actions);
    if (action === "drop at an edit") dropAtAnEdit();
    if (action === "adopt") await tab.adoptDrafts();
    if (action === "refresh") tab.refresh();
    if (action === "drop") drop(chance.pick([0, 1000]));
    if (action === "close" && chance.below(3) === 0) (close(), (tabs[index] = openTab(peer, doc, store, chance)));
    if ((action !== "type" && action !== "pause") || !session.hasText.value) continue;
    const isPaused = action === "pause" && !pausedUntil.some((until) => until > Date.now());
    if (isPaused) drop(PAUSE_MS);
    const { shown } = session.replica;
    const from = chance.pick([shown.length, chance.below(shown.length + 1)]);
    const to = Math.min(shown.length, from + chance.pick([0, 0, 1, 2]));
    const insert = chance.pick([String.fromCodePoint(0x4e00 + step), ""].slice(0, to > from ? 2 : 1));
    for (const character of shown.sliceString(from, to)) kept.delete(character);
    if (insert) kept.add(insert);
    const changes = ChangeSet.of({ from, to, insert }, shown.length);
    editor.text = changes.apply(editor.text);
    session.type(changes);
    if (!isPaused) continue;
    // Its last key waits. Another tab goes on with that, and the first may lose its socket again as it wakes.
    pausedUntil[index] = Date.now() + PAUSE_MS + chance.pick([0, 1500]);
    await tabs[(index + 1) % tabs.length].tab.adoptDrafts();
    if (chance.below(2) === 0) dropAtAnEdit();
  }
  await restarts;

  const [{ tab }] = tabs;
  const isIdle = () => tabs.every(({ tab }) => (tab.refresh(), tab.pending.value.length === 0));
  await expect
    .poll(async () => isIdle() && (await tab.adoptDrafts(), isIdle()) && !tab.draftsElsewhere.value)
    .toBe(true);
  // An edit that was listed as perhaps saved may still be on its way.
  const others = (text: string) => tabs.map(({ editor }) => editor.text.toString()).filter((shown) => shown !== text);
  await expect.poll(async () => ({ seed, others: others(await peer.text(doc)) })).toEqual({ seed, others: [] });
  const text = [...(await peer.text(doc))];
  const listed = tab.unsaved.entries.value.flatMap(({ typing }) => typing.flatMap(({ text }) => [...text]));
  const struck = tab.unsaved.entries.value.flatMap(({ typing }) => typing.flatMap(({ deleted }) => [...deleted]));
  tabs.forEach(({ close }) => close());
  const doubled = text.filter((character, index) => text.indexOf(character) < index);
  const lost = [...kept].filter((character) => !text.includes(character) && !listed.includes(character));
  const stayed = text.filter((it) => !kept.has(it) && !listed.includes(it) && !struck.includes(it));
  expect({ seed, doubled, lost, stayed }).toEqual({ seed, doubled: [], lost: [], stayed: [] });
}

/** A restart makes the base of every edit that is on its way too old. */
async function restartNowAndThen(peer: Peer, chance: Chance): Promise<void> {
  for (let time = 0; time < 3; time++) {
    await sleep(chance.below(MOST_UPTIME_MS));
    await peer.kill();
    await peer.start();
  }
}

const firsts = Array.from({ length: Math.ceil(RUNS / RUNS_AT_ONCE) }, (_, batch) => FIRST + batch * RUNS_AT_ONCE);

test.runIf(process.env.RUNS).each(firsts)(
  "typing that tabs take from each other is saved once or listed, from seed %i",
  async (first) => {
    const peer = await lonePeer();
    const seeds = Array.from({ length: RUNS_AT_ONCE }, (_, index) => first + index);
    await Promise.all(seeds.map((seed) => peer.create(`log-${seed}`, "")));
    const restarts = restartNowAndThen(peer, new Chance(first));
    const runs = await Promise.allSettled(seeds.map((seed) => run(peer, seed, restarts)));
    expect(runs.flatMap((run) => (run.status === "rejected" ? [run.reason.actual ?? run.reason] : []))).toEqual([]);
  },
);
