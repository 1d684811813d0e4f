import { ChangeSet, Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { ModelPeer } from "../../tests/support/model-peer";
import { applyPatches } from "../../tests/support/patching";
import type { Change, Patch } from "../peer/types";
import { type Answer, type Effect, Replica } from "./replica";

/** A replica, its peer, and the editor's text, which is changed only by what the replica returns. */
class Desk {
  readonly peer: ModelPeer;
  replica = new Replica();
  readonly setAside: string[] = [];
  private text = Text.empty;

  constructor(text: string) {
    this.peer = new ModelPeer(text);
    this.reconnect();
  }

  get shown(): string {
    expect(this.text.toString()).toBe(this.replica.shown.toString());
    return this.text.toString();
  }

  type(from: number, insert: string, to = from) {
    const changes = ChangeSet.of({ from, to, insert }, this.text.length);
    this.replica.type(changes);
    this.text = changes.apply(this.text);
  }

  hear(change: Change | undefined) {
    this.show(this.replica.receive(change!));
  }

  /** Returns the patches of each edit that it took. */
  saveAll(): Patch[][] {
    const edits = [];
    for (let edit; (edit = this.replica.next(0)); this.hear(this.peer.take(edit))) edits.push(edit.patches);
    expect(this.shown).toBe(this.peer.text);
    return edits;
  }

  reconnect(answer?: Answer) {
    this.peer.restart();
    answer ??= this.replica.unanswered && this.peer.retry(this.replica.unanswered.request);
    this.show(this.replica.reset(this.peer.read(), answer));
  }

  /** Another tab goes on from the stored draft. */
  reopen(answer?: Answer) {
    [this.replica, this.text] = [new Replica(JSON.parse(JSON.stringify(this.replica.draft()))), Text.empty];
    this.reconnect(answer);
  }

  show({ changes, unplaced }: Effect) {
    this.text = changes.apply(this.text);
    this.setAside.push(...unplaced.map(({ text }) => text));
  }
}

/** "wind 40" is saved, " k" is sent, and "n" is not. */
function midWord() {
  const desk = new Desk("wind 40");
  desk.type(7, " k");
  const sent = desk.replica.next(0)!;
  desk.type(9, "n");
  expect([sent.patches, desk.replica.next(0)]).toEqual([[[7, 0, " k"]], undefined]);
  return { desk, sent };
}

const GAPS = ["reconnect", "reopen"] as const;

test("typing is carried over others' edits, and stays in one piece where both write at the same place", () => {
  const { desk, sent } = midWord();
  desk.hear(desk.peer.edit([0, 0, "🐧 "]));
  desk.hear(desk.peer.edit([9, 0, "!"]));
  expect(desk.shown).toBe("🐧 wind 40 kn!");
  desk.hear(desk.peer.take(sent));
  expect([desk.shown, desk.saveAll()]).toEqual(["🐧 wind 40 kn!", [[[11, 0, "n"]]]]);
});

test("where the peer places an edit differently, the peer is right, and what no longer fits is set aside", () => {
  const { desk, sent } = midWord();
  desk.hear(desk.peer.edit([7, 0, "XY"]));
  desk.hear(desk.peer.take({ ...sent, base: desk.peer.read().version, patches: [[9, 0, " k"]] }));
  expect([desk.shown, desk.setAside]).toEqual(["wind 40XY k", ["n"]]);
});

test("typing outlives the deletion of all around it, if the tab sees that happen", () => {
  const { desk } = midWord();
  desk.hear(desk.peer.edit([0, 7, ""]));
  expect(desk.shown).toBe(" kn");
});

test.each(GAPS)("an edit arrives once after a %s, whether or not it had landed", (gap) => {
  for (const hasLanded of [true, false]) {
    const { desk, sent } = midWord();
    if (hasLanded) desk.peer.take(sent);
    desk.peer.edit([0, 0, "NW "]);
    desk[gap]();
    desk.saveAll();
    expect(desk.shown).toBe("NW wind 40 kn");
  }
});

test.each(GAPS)("after a %s, an edit whose id may be forgotten is set aside, whether or not it had landed", (gap) => {
  const [lost, landed] = [midWord(), midWord()];
  landed.desk.peer.take(landed.sent);
  for (const { desk } of [lost, landed]) desk[gap]("forgotten");
  expect([lost.desk.shown, lost.desk.setAside]).toEqual(["wind 40", [" kn"]]);
  expect([landed.desk.shown, landed.desk.setAside]).toEqual(["wind 40 k", [" kn"]]);
});

const TANKS = "Tank 2: SHUT\nTank 3: SHUT\n";

/** What is typed, what a colleague does meanwhile, and the result. Without one, the typing is set aside. */
const MEETINGS: [string, [number, string, number?], Patch, string?][] = [
  ["a line is added above", [21, "OPEN", 25], [0, 0, "Tank 1: SHUT\n"], "Tank 1: SHUT\nTank 2: SHUT\nTank 3: OPEN\n"],
  ["a line is added at that very place", [13, "x"], [13, 0, "Tank 9\n"], "Tank 2: SHUT\nTank 9\nxTank 3: SHUT\n"],
  ["both add a line", [26, "mine"], [26, 0, "theirs\n"], `${TANKS}theirs\nmine`],
  ["one neighbour is deleted", [19, "a"], [18, 1, ""], "Tank 2: SHUT\nTank a: SHUT\n"],
  ["what it replaces is deleted", [21, "OPEN", 25], [21, 4, ""], "Tank 2: SHUT\nTank 3: OPEN\n"],
  ["its line is deleted", [21, "OPEN", 25], [13, 13, ""]],
  ["its line is deleted, all but the line end", [25, ", leaks"], [12, 13, ""]],
  ["its line is deleted and written again", [21, "OPEN", 25], [13, 13, "Tank 3: SHUT\n"]],
];

test.each(MEETINGS)("typing keeps to its own line across a gap in which %s", (_what, typed, patch, result) => {
  for (const gap of GAPS) {
    const desk = new Desk(TANKS);
    desk.type(...typed);
    desk.peer.edit(patch);
    desk[gap]();
    desk.saveAll();
    expect([desk.shown, desk.setAside]).toEqual(result ? [result, []] : [applyPatches(TANKS, [patch]), [typed[1]]]);
  }
});

test("typing whose neighbours have changed sides is set aside, and deletes nothing", () => {
  const desk = new Desk(TANKS);
  desk.type(13, "Pump", 17);
  desk.peer.moveToEnd(0, 13);
  desk.reconnect();
  expect([desk.shown, desk.setAside, desk.replica.isSaved]).toEqual(["Tank 3: SHUT\nTank 2: SHUT\n", ["Pump"], true]);
});

test("refused typing leaves the editor whole, and later typing is saved", () => {
  const { desk } = midWord();
  desk.show(desk.replica.giveUp());
  desk.type(0, "NW ");
  desk.saveAll();
  expect([desk.shown, desk.setAside]).toEqual(["NW wind 40", [" kn"]]);
});

test("typing in two places goes as two edits, and a replacement by the same as none", () => {
  const desk = new Desk("a b c");
  desk.type(4, "c", 5);
  desk.type(3, "2");
  desk.type(1, "1");
  expect(desk.saveAll()).toEqual([[[1, 0, "1"]], [[4, 0, "2"]]]);
  desk.type(0, "a", 1);
  expect([desk.saveAll(), desk.replica.isSaved]).toEqual([[], true]);
});

test.each([false, true])("typing that crossed a change still says so after a second restart (sent: %s)", (isSent) => {
  const desk = new Desk("Set 45 psi");
  desk.type(4, "5", 5);
  desk.peer.edit([5, 1, "8"]);
  desk.reconnect();
  if (isSent) desk.replica.next(0);
  desk.peer.restart();
  desk.reconnect();
  expect(desk.replica.next(0)?.passages).toMatchObject([{ was: "45", text: "55", rival: "48" }]);
});
