// A replica against a model of its peer, with messages delayed at random and the peer restarting. Every character is
// typed only once in a run, so anything lost, doubled or out of order shows.

import { ChangeSet } from "@codemirror/state";
import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import { ModelPeer } from "../../tests/support/model-peer";
import type { Change, Edit, Patch } from "../peer/types";
import { type Effect, Replica } from "./replica";

function run(seed: number) {
  const chance = new Chance(seed);
  const peer = new ModelPeer();
  const replica = new Replica();
  let editor = replica.shown;
  let setAside = "";
  let [toPeer, toTab]: [Edit[], Change[]] = [[], []];
  const expected = new Set<string>();
  let characters = 0;

  /** Half of the characters are two UTF-16 units long, and those share their first. */
  function anyEdit(text: string[]): Patch {
    const position = chance.below(text.length + 1);
    const gone = text.slice(position, position + chance.pick([0, 0, 1, 2]));
    const fresh = () => String.fromCodePoint(chance.pick([0x4e00, 0x1f400]) + characters++);
    const inserted = Array.from({ length: chance.below(3) }, fresh);
    gone.forEach((item) => expected.delete(item));
    inserted.forEach((item) => expected.add(item));
    return [position, gone.length, inserted.join("")];
  }
  function type() {
    const text = [...editor.toString()];
    const [position, count, insert] = anyEdit(text);
    const [from, to] = [position, position + count].map((end) => text.slice(0, end).join("").length);
    const changes = ChangeSet.of({ from, to, insert }, editor.length);
    replica.type(changes);
    editor = changes.apply(editor);
  }
  function editElsewhere() {
    toTab.push(peer.edit(anyEdit([...peer.text])));
  }
  function deliverToPeer() {
    if (toPeer.length > 0) toTab.push(peer.take(toPeer.shift()!)!);
  }
  function deliverToTab() {
    if (toTab.length === 0) return;
    const effect = replica.receive(toTab.shift()!);
    expect(effect.unplaced, `seed ${seed}: nothing is set aside without a gap`).toEqual([]);
    show(effect);
  }
  function reconnect() {
    [toPeer, toTab] = [[], []];
    if (chance.below(2) === 0) peer.restart();
    const answer = replica.unanswered && peer.retry(replica.unanswered.request);
    const effect = replica.reset(peer.read(), answer);
    for (const { text } of effect.unplaced) expectNoPlace(text);
    show(effect);
  }
  /** The text has one line and nothing moves, so typing has a place for as long as a character next to it is left. */
  function expectNoPlace(typing: string) {
    const [before, after] = editor.toString().split(typing);
    const neighbours = [...[...before].slice(-1), ...[...after].slice(0, 1)];
    const hasPlace = neighbours.length === 0 || neighbours.some((character) => peer.text.includes(character));
    expect(hasPlace, `seed ${seed}: ${typing} was set aside, though it had a place`).toBe(false);
  }
  function show({ changes, unplaced }: Effect) {
    editor = changes.apply(editor);
    setAside += unplaced.map(({ text }) => text).join("");
  }

  reconnect();
  const ordinary = [type, type, editElsewhere, deliverToPeer, deliverToTab, deliverToTab];
  for (let step = 0; step < 120 || !replica.isSaved || toTab.length > 0; step++) {
    const steps = step >= 120 ? [deliverToPeer, deliverToTab] : chance.below(15) === 0 ? [reconnect] : ordinary;
    chance.pick(steps)();
    const edit = replica.next(0);
    if (edit) toPeer.push(edit);
  }
  expect(editor.toString(), `seed ${seed}`).toBe(peer.text);
  expect([...peer.text, ...setAside].sort(), `seed ${seed}`).toEqual([...expected].sort());
}

test("through delays and restarts, exactly what was typed and not deleted is left, unless it has no place", () => {
  for (let seed = 0; seed < Number(process.env.SEEDS ?? 1000); seed++) run(seed);
});
