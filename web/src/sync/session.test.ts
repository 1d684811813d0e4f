import { ChangeSet } from "@codemirror/state";
import { expect, test, vi } from "vitest";
import { ModelPeer } from "../../tests/support/model-peer";
import { Replica } from "./replica";
import { Session } from "./session";

/** Types a line, and has a peer that may have lost receipts turn it down. Says how often it went, and what was set aside. */
function turnDown(isRetry: boolean) {
  vi.useFakeTimers();
  const [peer, sent, setAside] = [new ModelPeer("Day 1.\n"), [] as { type: string }[], vi.fn()];
  const socket = { send: (text: string) => sent.push(JSON.parse(text)), close() {} } as unknown as WebSocket;
  const hear = (message: object) => socket.onmessage!({ data: JSON.stringify(message) } as MessageEvent);
  const owner = {
    openSocket: () => socket,
    now: () => 0,
    heed: () => true,
    noteSaved() {},
    keep() {},
    setAside,
    forget() {},
  };
  const session = new Session("log", new Replica(), owner);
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
