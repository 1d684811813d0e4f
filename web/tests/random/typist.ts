// One person at one tab, which runs the page's own sync code and undo, with no screen.

import { redo, undo } from "@codemirror/commands";
import { ChangeSet, type ChangeSpec, EditorState, type StateCommand, Text } from "@codemirror/state";
import { expect } from "vitest";
import { fromPeer, ownHistory } from "../../src/editor/undo";
import type { Store } from "../../src/storage";
import type { Session } from "../../src/sync/session";
import { Tab } from "../../src/sync/tab";
import type { Chance } from "../support/chance";
import type { Peer } from "../support/fleet";
import { type Character, isTyped, type Record } from "./record";
import { Wire } from "./wire";

/** What the tabs of one browser share. */
export class Profile implements Store {
  readonly locks = new Map<string, Typist>();
  private readonly items = new Map<string, string>();

  get length() {
    return this.items.size;
  }
  key = (index: number) => [...this.items.keys()][index] ?? null;
  getItem = (key: string) => this.items.get(key) ?? null;
  setItem = (key: string, value: string) => void this.items.set(key, value);
  removeItem = (key: string) => void this.items.delete(key);
}

export interface Setting {
  peer: Peer;
  doc: string;
  profile: Profile;
  record: Record;
  chance: Chance;
  count(what: string): void;
}

export class Typist {
  readonly tab: Tab;
  readonly session: Session;
  /** Changed only by typing, and by what the session says. */
  text = Text.empty;

  /** For its history alone. It is as long as `text`, but what undo brings back is written there in new characters. */
  private editor = EditorState.create({ extensions: [ownHistory, EditorState.lineSeparator.of("\n")] });
  private readonly wires: Wire[] = [];
  private isClosed = false;
  private shutUntil = 0;
  /** The peer's text as the last message had it, and as of the last that the session took. */
  private overheard: Character[] = [];
  private taken: Character[] = [];
  private readonly typed = new Set<string>();
  private readonly deleted = new Set<string>();
  /** The label of the last that it typed. */
  private lineEnd = "";

  constructor(private readonly setting: Setting) {
    const { locks } = setting.profile;
    const hold = (name: string) => void locks.set(name, this);
    this.tab = new Tab({
      store: setting.profile,
      locks: { hold, tryHold: async (name) => !!locks.get(name)?.isClosed && (hold(name), true) },
      openSocket: () => this.openSocket() as unknown as WebSocket,
      now: Date.now,
      peerKey: () => "ship",
      noteSaved: () => {},
    });
    this.session = this.tab.open(setting.doc);
    this.session.onChanges = (changes) => {
      this.taken = this.overheard;
      this.text = changes.apply(this.text);
      if (!changes.empty) this.editor = this.editor.update(fromPeer(changes)).state;
    };
  }

  /** The passages on the list. */
  get unsaved(): string[] {
    return this.tab.unsaved.entries.value.flatMap(({ typing }) => typing.map(({ text }) => text));
  }

  /** Ticks a box, types on from its own last character, or changes any place at all. Some of it has a line end. */
  type(): void {
    const { chance, record } = this.setting;
    const values = [...this.text.toString()];
    const box = chance.pick(values.flatMap((value, index) => (value === "[" ? index + 1 : [])));
    const own = this.labels().indexOf([...this.typed].at(-1)!) + 1;
    const [position, count, length] = chance.pick([
      [box ?? 0, 1, 1],
      [own, 0, 1 + chance.below(3)],
      [Math.max(0, own - 1), 1, chance.below(2)],
      [chance.below(values.length + 1), chance.pick([0, 0, 1, 4]), chance.below(4)],
    ]);
    const [from, to] = [position, position + count].map((end) => values.slice(0, end).join("").length);
    const deletesLineEnd = this.text.sliceString(from, to).includes("\n");
    if (this.wouldSwapLineEnds(from, to)) return;
    const characters = Array.from({ length }, () => record.fresh(chance.pick([1, 2])));
    if (
      chance.below(3) === 0 &&
      !this.hasPendingLineEnds &&
      !deletesLineEnd &&
      record.isReadyForLineEnd(this.unsaved.join(""))
    ) {
      this.lineEnd = record.freshLineEnd();
      characters.splice(chance.below(length + 1), 0, "\n");
      this.setting.count("line ends typed");
    }
    const changes = ChangeSet.of({ from, to, insert: characters.join("") }, this.text.length);
    this.editor = this.editor.update({ changes }).state;
    this.make(changes);
  }

  undoOrRedo(times: number): void {
    const command = this.setting.chance.pick([undo, undo, redo]);
    for (let time = 0; time < times; time++) this.run(command);
  }

  dropSockets(forMs: number): void {
    this.shutUntil = Date.now() + forMs;
    for (const wire of this.wires.splice(0)) wire.cut();
  }

  /** As a crash does: the page is not told. */
  close(): void {
    this.isClosed = true;
    for (const wire of this.wires.splice(0)) wire.close();
  }

  private run(command: StateCommand): void {
    const { record, count } = this.setting;
    command({
      state: this.editor,
      dispatch: (transaction) => {
        let isSwap = false;
        transaction.changes.iterChangedRanges((from, to) => (isSwap ||= this.wouldSwapLineEnds(from, to)));
        if (isSwap) return;
        const specs: ChangeSpec[] = [];
        transaction.changes.iterChanges((from, to, _fromAfter, _toAfter, { length }) => {
          const foreign = this.labelsBetween(from, to).filter((label) => !this.typed.has(label));
          expect(foreign, "undo takes out only its user's own characters").toEqual([]);
          specs.push({ from, to, insert: Array.from({ length }, () => record.fresh(1)).join("") });
        });
        this.editor = transaction.state;
        this.make(ChangeSet.of(specs, this.text.length));
        count("undos and redos");
      },
    });
  }

  private make(changes: ChangeSet): void {
    const { record } = this.setting;
    const deleted: string[] = [];
    changes.iterChanges((from, to, _fromAfter, _toAfter, inserted) => {
      deleted.push(...this.labelsBetween(from, to));
      for (const value of inserted.toString()) this.typed.add(value === "\n" ? this.lineEnd : value);
    });
    for (const label of deleted) [this.deleted, record.deleted].forEach((set) => set.add(label));
    this.text = changes.apply(this.text);
    this.session.type(changes);
    record.sights.push(this.labels());
  }

  private labelsBetween(from: number, to: number): string[] {
    return this.labels().slice(...[from, to].map((offset) => [...this.text.sliceString(0, offset)].length));
  }

  /** Of the checklist's characters, the editor must show the peer's, less those that were deleted here. */
  private labels(): string[] {
    const plain = this.taken.filter(({ value, label }) => !isTyped(value) && !this.deleted.has(label));
    const [values, own] = [[...this.text.toString()], this.pendingLineEnd()];
    const shown = values.filter((value, index) => !isTyped(value) && index !== own).join("");
    expect(shown, "the editor shows the peer's text").toBe(plain.map(({ value }) => value).join(""));
    let next = 0;
    const saved = new Map(this.taken.map(({ value, label }) => [value, label]));
    return values.map((value, index) => {
      if (index === own) return this.lineEnd;
      return isTyped(value) ? (saved.get(value) ?? value) : plain[next++].label;
    });
  }

  /** The page sends nothing for a line end that is replaced by another, and labels cannot follow that. */
  private wouldSwapLineEnds(from: number, to: number): boolean {
    if (this.pendingLineEnd() === undefined) return false;
    const values = [...this.text.sliceString(from, to)];
    return this.labelsBetween(from, to).some((label, index) => values[index] === "\n" && label !== this.lineEnd);
  }

  /** Typed or deleted. */
  private get hasPendingLineEnds(): boolean {
    const { unanswered } = this.session.replica;
    const isDeleted = this.taken.some(({ value, label }) => value === "\n" && this.deleted.has(label));
    const isSent = unanswered?.request.patches.some(([, , inserted]) => inserted.includes("\n"));
    return isDeleted || isSent || this.pendingLineEnd() !== undefined;
  }

  /** The page's word for where it is. If that is wrong, what was seen at some other time contradicts it. */
  private pendingLineEnd(): number | undefined {
    let position: number | undefined;
    this.session.replica["pending"].iterChanges((_from, _to, from, _toAfter, inserted) => {
      if (inserted.lines > 1) position = [...this.text.sliceString(0, from + inserted.line(1).to)].length;
    });
    return position;
  }

  private openSocket(): Partial<Wire> {
    if (this.isClosed) return { close: () => {} };
    const { peer, chance, record, count } = this.setting;
    let text: Character[] = [];
    const wire = new Wire(peer, chance, (message) => {
      this.overheard = text = record.follow(text, message);
      if (message.type === "error") count(`answers of ${message.code}`);
      if (message.type === "change" && message.ids === null) count("copies replaced under a tab");
    });
    this.wires.push(wire);
    if (Date.now() < this.shutUntil) wire.cut();
    return wire;
  }
}
