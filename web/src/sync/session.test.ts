import { ChangeSet } from "@codemirror/state";
import { expect, test, vi } from "vitest";
import { ModelPeer } from "../../tests/support/model-peer";
import { Replica } from "./replica";
import { Session } from "./session";

function ownerOf(socket: WebSocket, setAside = vi.fn()) {
  return {
    openSocket: () => socket,
    now: () => 0,
    heed: () => "ours" as const,
    noteSaved() {},
    keep() {},
    setAside,
    forget() {},
  };
}

/** Types a line, and has a peer that may have lost receipts turn it down. Says how often it went, and what was set aside. */
function turnDown(isRetry: boolean) {
  vi.useFakeTimers();
  const [peer, sent, setAside] = [new ModelPeer("Day 1.\n"), [] as { type: string }[], vi.fn()];
  const socket = { send: (text: string) => sent.push(JSON.parse(text)), close() {} } as unknown as WebSocket;
  const hear = (message: object) => socket.onmessage!({ data: JSON.stringify(message) } as MessageEvent);
  const session = new Session("log", new Replica(), ownerOf(socket, setAside));
  socket.onopen!(new Event("open"));
  hear({ ...peer.read(), type: "text" });
  session.type(ChangeSet.of({ from: 7, insert: "Fuel.\n" }, 7));
  if (isRetry) {
    peer.edit([7, 0, "Fuel.\n"]);
    socket.onopen!(new Event("open"));
  }
  hear({ type: "error", code: "base-too-old", status: 409, maybe_saved_before: true });
  sent.length = 0;
  hear({ ...peer.read(), type: "text" });
  return { again: sent.filter(({ type }) => type === "edit").length, reasons: setAside.mock.calls.map((it) => it[1]) };
}

test("a retry that may have been saved on a lost disk is listed, and not typed in again", () => {
  expect(turnDown(true)).toEqual({ again: 0, reasons: ["unknown"] });
});

test("a first try that is turned down is sent again, whatever the peer has lost", () => {
  expect(turnDown(false)).toEqual({ again: 1, reasons: [] });
});

test("a draft whose next id a write-off may have taken is listed, and not saved under a later one", () => {
  vi.useFakeTimers();
  const [peer, closed, ids] = [new ModelPeer("Day 1.\n"), new Replica(), [] as string[]];
  closed.reset(peer.read());
  closed.type(ChangeSet.of({ from: 7, insert: "Fuel.\n" }, 7));
  const send = (text: string) => JSON.parse(text).type === "edit" && ids.push(JSON.parse(text).id);
  const socket = { send, close() {} } as unknown as WebSocket;
  const hear = (message: object) => socket.onmessage!({ data: JSON.stringify(message) } as MessageEvent);
  const setAside = vi.fn();
  const heir = new Session("log", new Replica(closed.draft()), ownerOf(socket, setAside));
  socket.onopen!(new Event("open"));
  hear({ ...peer.read(), type: "text" });
  hear({ type: "error", code: "base-too-old", status: 409, maybe_saved_before: true });
  hear({ ...peer.read(), type: "text" });
  expect([ids.length, heir.replica.shown.toString()]).toEqual([1, "Day 1.\n"]);
  expect(setAside.mock.calls).toMatchObject([[[{ text: "Fuel.\n" }], "unknown"]]);
});

test.each([
  ["after", 14],
  ["before", 7],
])("typing %s text that an old disk lacks is listed", (_side, from) => {
  const [peer, replica] = [new ModelPeer("Day 1.\n"), new Replica()];
  const old = peer.read();
  peer.edit([7, 0, "Day 2.\n"]);
  replica.reset(peer.read());
  replica.type(ChangeSet.of({ from, insert: "Fuel.\n" }, 14));
  const { unplaced } = replica.reset({ ...old, lacks: replica.expected() });
  expect([unplaced.map(({ text }) => text), replica.shown.toString()]).toEqual([["Fuel.\n"], "Day 1.\n"]);
});

test.each([
  ["## Ship\n\n", "Fuel leak.", "\n## Shore\n\nAll well.", "## Ship\n\nFuel leak.\n## Shore\n\nAll well."],
  ["Fuel", "\nFixed.", " leak.\n## Shore", "Fuel leak.\nFixed.\n## Shore"],
  ["## Hut\n\n", "Fuel leak.", "## Shore\n\nAll well.", "## Hut\n\n## Shore\n\nAll well."],
])("typing at the end of %j stays above a colleague's later entry, or is listed", (text, insert, theirs, wanted) => {
  const [peer, replica] = [new ModelPeer(text), new Replica()];
  replica.reset(peer.read());
  replica.type(ChangeSet.of({ from: text.length, insert }, text.length));
  peer.edit([text.length, 0, theirs]);
  const { unplaced } = replica.reset(peer.read());
  expect([replica.shown.toString(), unplaced.length]).toEqual([wanted, wanted.includes(insert) ? 0 : 1]);
});

test.each([
  ["\n## Ship\n\nFuel leak.", "## Shore\n\nAll well.\n", true],
  ["\nFuel leak.", "12:00 calm\n13:00 gale\n", true],
  ["\nFuel leak.", "## Shore\n\nAll well.\n", false],
])("typing %j on an empty line does not split a colleague's %j", (insert, theirs, isPlaced) => {
  const [peer, replica] = [new ModelPeer("Day 1.\n"), new Replica()];
  replica.reset(peer.read());
  replica.type(ChangeSet.of({ from: 7, insert }, 7));
  peer.edit([7, 0, theirs]);
  const { unplaced } = replica.reset(peer.read());
  expect(replica.shown.toString()).toBe(`Day 1.\n${theirs}${isPlaced ? insert : ""}`);
  expect(unplaced).toHaveLength(isPlaced ? 0 : 1);
});

test("a delete of an edit that the peer has forgotten is listed, though nothing else is left of the typing", () => {
  const [peer, replica] = [new ModelPeer("Day 1.\n"), new Replica()];
  replica.reset(peer.read());
  replica.type(ChangeSet.of({ from: 7, insert: "Safe." }, 7));
  replica.next(0);
  peer.edit([7, 0, "Safe."]);
  replica.type(ChangeSet.of({ from: 7, to: 12 }, 12));
  expect(replica.reset(peer.read(), "forgotten").unplaced.map(({ deleted }) => deleted)).toEqual(["Safe."]);
});

test("typing that may have been saved does not go in again, though nothing stands in its place", () => {
  const [peer, replica] = [new ModelPeer("Day 1.\n"), new Replica()];
  replica.reset(peer.read());
  replica.type(ChangeSet.of({ from: 7, insert: "Fuel.\n" }, 7));
  replica.next(0);
  const { unplaced } = replica.reset(peer.read(), "forgotten");
  expect([replica.shown.toString(), unplaced.length]).toEqual(["Day 1.\n", 1]);
});
