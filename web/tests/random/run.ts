// One run: a checklist, one or two tabs on the ship, and a colleague at the station.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "vitest";
import { docPath, freshId, Problem } from "../../src/peer/api";
import type { Patch } from "../../src/peer/types";
import { Chance } from "../support/chance";
import type { Peer } from "../support/fleet";
import { type Character, eachId, Record } from "./record";
import { Profile, type Setting, Typist } from "./typist";
import { dial } from "./wire";

/** So that a run on a slow machine does not grow without end. */
const MOST_STEPS = 400;
/** Of an id, those that say which peer wrote it. */
const PEER_DIGITS = [4, 8] as const;

type Action = (typist: Typist) => unknown;

const spell = (text: Character[]) => text.map(({ value }) => value).join("");

export class Run {
  private readonly setting: Setting;
  private typists: Typist[] = [];
  /** What the colleague sees. */
  private text: Character[] = [];
  private version = "";
  /** The colleague likes to work where the ship has just typed. */
  private lastArrived?: string;
  private socket?: WebSocket;
  private replacements = 0;
  /** The id of the colleague's last paste, and the texts around its change. */
  private paste = { id: "", before: [] as Character[], after: [] as Character[] };

  constructor(
    readonly seed: number,
    private readonly station: Peer,
    ship: Peer,
    count: Setting["count"],
  ) {
    const [doc, chance] = [`tanks-${seed}`, new Chance(seed)];
    this.setting = { peer: ship, doc, profile: new Profile(), record: new Record(), chance, count };
  }

  async begin(): Promise<void> {
    const { peer, doc, chance, record } = this.setting;
    await this.station.create(doc, "");
    const socket = (this.socket = dial(this.station));
    socket.onopen = () => socket.send(JSON.stringify({ type: "watch", doc, runs: true }));
    socket.onmessage = ({ data }) => {
      const message = JSON.parse(data);
      const before = this.text;
      this.text = record.follow(before, message);
      if (message.type === "change" && message.id === this.paste.id)
        Object.assign(this.paste, { before, after: this.text });
      if (message.author === peer.name) this.lastArrived = [...(message.patches.at(-1)?.[2] ?? "")][0];
      this.version = message.version ?? this.version;
    };
    await once(socket, "message");
    await this.editAtStation([0, 0, Array.from({ length: 3 + chance.below(5) }, () => this.line()).join("")]);
    await peer.comesToShow(doc, await this.station.text(doc));
    this.typists = Array.from({ length: 1 + chance.below(2) }, () => new Typist(this.setting));
  }

  async play(isOver: () => boolean): Promise<void> {
    const { chance, count } = this.setting;
    const ifOpen =
      (action: Action): Action =>
      (typist) =>
        typist.session.hasText.value && action(typist);
    const actions: [Action, shares: number[]][] = [
      [ifOpen((typist) => typist.type()), [20]],
      [ifOpen((typist) => typist.undoOrRedo(chance.pick([1, 1, 3, 10]))), [2, 6]],
      [() => this.colleague(), [4, 8, 24]],
      [(typist) => (typist.dropSockets(chance.pick([0, 0, 1000])), count("dropped sockets")), [1, 4]],
      [(typist) => this.reopen(typist), [0, 1, 2]],
      [(typist) => typist.tab.adoptDrafts(), [3]],
    ];
    // Each run has a mix of its own. With one for all, no tab lived long enough for undo to reach back over a gap.
    const mix = actions.flatMap(([action, shares]) => Array<Action>(chance.pick(shares)).fill(action));
    for (let step = 0; step < MOST_STEPS && !isOver(); step++) {
      await sleep(chance.pick([0, 10, 50, 200]));
      await chance.pick(mix)(chance.pick(this.typists));
    }
  }

  /** Once the ship is back with the fleet. */
  async judge(): Promise<void> {
    const { peer, doc, record, count } = this.setting;
    const isAllSaved = async () => {
      for (const { tab } of this.typists) await tab.adoptDrafts();
      return this.typists.every(({ tab }) => tab.pending.value.length + tab.draftsElsewhere.value === 0);
    };
    await expect.poll(isAllSaved).toBe(true);
    const texts = async () => {
      const [ashore, aboard] = [spell(this.text), await peer.text(doc)];
      return [...new Set([ashore, aboard, ...this.typists.map(({ text }) => text.toString())])];
    };
    // A mark from each side shows that all before it has crossed, even edits that cancel out.
    const mark = record.fresh(1);
    await Promise.all([peer.edit(doc, [0, 0, mark]), this.editAtStation([0, 0, "#"])]);
    await expect.poll(texts).toEqual([expect.stringMatching(new RegExp(`${mark}.*#|#.*${mark}`, "s"))]);
    const { unsaved } = this.typists[0];
    unsaved.forEach(() => count("passages listed as unsaved"));
    record.sights.forEach(() => count("edits in tabs"));
    record.judge(this.text, unsaved.join(""));
  }

  end(): void {
    this.socket?.close();
    for (const typist of this.typists) typist.close();
  }

  private line(): string {
    return `- [ ] Tank ${1 + this.setting.chance.below(3)} drained\n`;
  }

  private reopen(typist: Typist): void {
    this.setting.count(`tabs closed ${typist.tab.pending.value.length > 0 ? "with" : "without"} a draft`);
    typist.close();
    this.typists[this.typists.indexOf(typist)] = new Typist(this.setting);
  }

  /** Adds a line, deletes one, writes one again as it is or as it was, or changes a few characters. */
  private colleague(): Promise<void> {
    const { chance } = this.setting;
    const starts = [0, ...this.text.flatMap(({ value }, index) => (value === "\n" ? index + 1 : []))];
    const newest = this.text.findIndex(({ value }) => value === this.lastArrived);
    const line = chance.pick([
      chance.below(starts.length),
      Math.max(
        0,
        starts.findLastIndex((start) => start <= newest),
      ),
    ]);
    const [start, length] = [starts[line], (starts[line + 1] ?? this.text.length) - starts[line]];
    const within = chance.below(length + 1);
    return this.editAtStation(
      chance.pick<Patch>([
        [start, 0, this.line()],
        [start, 0, this.line()],
        [start, length, ""],
        [start, length, this.line()],
        [start, length, spell(this.text.slice(start, start + length))],
        [start + within, Math.min(length - within, chance.below(4)), chance.pick(["", "x", " drained"])],
      ]),
    );
  }

  /** One patch leaves the words that both texts have. Only the peer's change tells which those are. */
  private async pasteAtStation(patch: Patch): Promise<void> {
    const { doc, record } = this.setting;
    const [[position, count, inserted], seen] = [patch, this.text];
    const covered = new Set(this.text.slice(position, position + count).map(({ label }) => label));
    const paste = (this.paste = { id: freshId(), before: [] as Character[], after: [] as Character[] });
    try {
      await this.station.ask("POST", `${docPath(doc)}/edits`, { id: paste.id, base: this.version, patches: [patch] });
    } catch (error) {
      if (!(error instanceof Problem && error.code === "base-too-old")) throw error;
      // That is right only if it would have typed over a delete that had just come.
      const standing = () => this.text.filter(({ label }) => covered.has(label)).length;
      return expect.poll(standing).toBeLessThan(covered.size);
    }
    await expect.poll(() => paste.after.length).toBeGreaterThan(0);
    const [old, newer] = [seen, paste.after].map((text) => text.map(({ value }) => value));
    if (paste.before === seen) expect(newer.join("")).toBe(old.toSpliced(position, count, inserted).join(""));
    const [before, after] = [paste.before, paste.after].map((text) => new Set(text.map(({ label }) => label)));
    for (const label of before) if (!after.has(label) && covered.has(label)) record.deleted.add(label);
    for (const label of after) if (!before.has(label)) record.written.add(label);
  }

  private async editAtStation(patch: Patch): Promise<void> {
    const { doc, record } = this.setting;
    const [position, count, inserted] = patch;
    if (count > 0 && inserted && this.replacements++ % 2 === 1) return this.pasteAtStation(patch);
    for (const { label } of this.text.slice(position, position + count)) record.deleted.add(label);
    // As two patches, it types every word anew.
    const patches =
      count > 0 && inserted
        ? [
            [position, count, ""],
            [position, 0, inserted],
          ]
        : [patch];
    const edit = { id: freshId(), base: this.version, patches };
    const { ids } = await this.station.ask<{ ids: string }>("POST", `${docPath(doc)}/edits`, edit);
    for (const id of inserted ? eachId([ids]).slice(-[...inserted].length) : []) record.written.add(id);
    record.colleaguesNumber = ids.slice(...PEER_DIGITS);
  }
}
