// A replica against a model of its peer, with messages delayed at random and the peer restarting. Every character is
// typed only once in a run, so anything lost, doubled or out of order shows.

import { ChangeSet } from "@codemirror/state";
import { expect, test } from "vitest";
import { Chance } from "../../tests/support/chance";
import type { Change, Edit, Patch } from "../peer/types";
import { Replica } from "./replica";

class ModelPeer {
  /** Deleted characters stay, so that an edit from an old version can find its place. */
  private items: string[] = [];
  private deleted = new Set<string>();
  private versions = new Map<string, string[]>();
  private takenIds = new Set<string>();
  private count = 0;

  get visible(): string[] {
    return this.items.filter((item) => !this.deleted.has(item));
  }

  snapshot() {
    this.versions.set(`${++this.count}`, this.visible);
    return { text: this.visible.join(""), version: `${this.count}` };
  }

  restart() {
    this.versions.clear();
  }

  take({ id, base, patches }: Edit): Change | "repeat" | "too-old" {
    if (this.takenIds.has(id)) return "repeat";
    const seen = this.versions.get(base)?.slice();
    if (!seen) return "too-old";
    this.takenIds.add(id);
    const effects: Patch[] = [];
    for (const [position, count, inserted] of patches) {
      for (const item of seen.splice(position, count, ...inserted)) {
        if (!this.deleted.has(item)) effects.push([this.visible.indexOf(item), 1, ""]);
        this.deleted.add(item);
      }
      this.items.splice(this.items.indexOf(seen[position - 1]) + 1, 0, ...inserted);
      if (inserted) effects.push([this.visible.indexOf(seen[position]), 0, inserted]);
    }
    return { id, version: this.snapshot().version, patches: effects, author: "someone" };
  }
}

function run(seed: number) {
  const chance = new Chance(seed);
  const peer = new ModelPeer();
  const replica = new Replica(peer.snapshot(), "tab");
  let editor = replica.shown;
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
    const edit = { id: `other-${characters++}`, base: peer.snapshot().version, patches: [anyEdit(peer.visible)] };
    toTab.push(peer.take(edit) as Change);
  }
  function deliverToPeer() {
    if (toPeer.length > 0) toTab.push(peer.take(toPeer.shift()!) as Change);
  }
  function deliverToTab() {
    if (toTab.length > 0) editor = replica.receive(toTab.shift()!).apply(editor);
  }
  function reconnect() {
    [toPeer, toTab] = [[], []];
    if (chance.below(2) === 0) peer.restart();
    if (replica.unanswered && peer.take(replica.unanswered) === "too-old") replica.markRejected();
    else if (replica.unanswered) replica.markLanded();
    editor = replica.reset(peer.snapshot()).apply(editor);
  }

  const ordinary = [type, type, editElsewhere, deliverToPeer, deliverToTab, deliverToTab];
  for (let step = 0; step < 120 || !replica.isSaved || toTab.length > 0; step++) {
    const steps = step >= 120 ? [deliverToPeer, deliverToTab] : chance.below(15) === 0 ? [reconnect] : ordinary;
    chance.pick(steps)();
    const edit = replica.next();
    if (edit) toPeer.push(edit);
  }
  expect(editor.toString(), `seed ${seed}`).toBe(peer.visible.join(""));
  expect(peer.visible.sort(), `seed ${seed}`).toEqual([...expected].sort());
}

test("through delays and restarts, exactly what was typed and not deleted is left", () => {
  for (let seed = 0; seed < Number(process.env.SEEDS ?? 1000); seed++) run(seed);
});
