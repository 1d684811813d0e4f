import { ChangeSet, type Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { applyPatches } from "../../tests/support/patching";
import type { Patch } from "../peer/types";
import { ID_MEMORY_MS, place } from "./draft";
import { Replica } from "./replica";

/** A replica and the editor's text, which is changed only by what the replica returns. */
class Tab {
  now = 0;
  readonly replica: Replica;
  private text: Text;

  constructor(text: string) {
    this.replica = new Replica({ text, version: "v0" }, "tab", () => this.now);
    this.text = this.replica.shown;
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

  hear(version: string, patch: Patch, id: string | null = null) {
    this.text = this.replica.receive({ version, patches: [patch], id, author: "bo" }).apply(this.text);
  }

  reconnect(version: string, text: string) {
    this.text = this.replica.reset({ version, text }).apply(this.text);
  }
}

/** "wind 40" is saved, " k" is sent, and "n" is not. */
function midWord(): Tab {
  const tab = new Tab("wind 40");
  tab.type(7, " k");
  expect(tab.replica.next()).toEqual({ id: "tab-0", base: "v0", patches: [[7, 0, " k"]] });
  tab.type(9, "n");
  expect(tab.replica.next()).toBeUndefined();
  return tab;
}

test("typing is carried over others' edits, and stays in one piece where both write at the same place", () => {
  const tab = midWord();
  tab.hear("v1", [0, 0, "🐧 "]);
  tab.hear("v2", [9, 0, "!"]);
  expect(tab.shown).toBe("🐧 wind 40 kn!");
  tab.hear("v3", [9, 0, " k"], "tab-0");
  expect(tab.shown).toBe("🐧 wind 40 kn!");
  expect(tab.replica.next()).toEqual({ id: "tab-1", base: "v3", patches: [[11, 0, "n"]] });
  tab.hear("v4", [11, 0, "n"], "tab-1");
  expect([tab.shown, tab.replica.isSaved]).toEqual(["🐧 wind 40 kn!", true]);
});

test("where the peer places an edit differently, the peer is right", () => {
  const tab = new Tab("ab");
  tab.type(1, "mine");
  tab.replica.next();
  tab.hear("v1", [1, 0, "XY"]);
  tab.hear("v2", [3, 0, "mine"], "tab-0");
  expect(tab.shown).toBe("aXYmineb");
});

test("an edit that landed just before a restart is not doubled", () => {
  const tab = midWord();
  tab.replica.markLanded();
  tab.reconnect("w0", "NW wind 40 k");
  expect(tab.shown).toBe("NW wind 40 kn");
  expect(tab.replica.next()).toEqual({ id: "tab-1", base: "w0", patches: [[12, 0, "n"]] });
});

test("an edit that a restart lost goes again, under the same id", () => {
  const tab = midWord();
  tab.replica.markRejected();
  tab.reconnect("w0", "NW wind 40");
  expect(tab.shown).toBe("NW wind 40 kn");
  expect(tab.replica.next()).toEqual({ id: "tab-0", base: "w0", patches: [[10, 0, " k"]] });
});

test.each(["wind 40", "wind 40 k"])("once the peer may have forgotten the id, its text %j decides", (text) => {
  const tab = midWord();
  tab.now = ID_MEMORY_MS + 1;
  tab.replica.markRejected();
  tab.reconnect("w0", text);
  expect(tab.shown).toBe("wind 40 kn");
});

test("typing outlives the deletion of all around it", () => {
  const tab = midWord();
  tab.hear("v1", [0, 7, ""]);
  expect(tab.shown).toBe(" kn");
});

test("an edit that was too large can be cut down", () => {
  const tab = midWord();
  tab.replica.takeBack();
  tab.type(7, "", 9);
  expect(tab.replica.next()).toEqual({ id: "tab-0", base: "v0", patches: [[7, 0, "n"]] });
});

test("a draft has the ids that the tab would use, and fits a text that has moved on", () => {
  const draft = midWord().replica.draft();
  expect(draft.map(({ id }) => id)).toEqual(["tab-0", "tab-1"]);
  const handIn = (text: string) => draft.reduce((text, { pieces }) => applyPatches(text, place(text, pieces)), text);
  expect(handIn("🐧\nwind 40\nsnow")).toBe("🐧\nwind 40 kn\nsnow");
  expect(handIn("all new\r\ntext")).toBe("all new kn\r\ntext");
});

test("a draft deletes only the text that its user saw", () => {
  const tab = new Tab("the ice is thin today");
  tab.type(11, "thick", 15);
  const [{ pieces }] = tab.replica.draft();
  const handIn = (text: string) => applyPatches(text, place(text, pieces));
  expect(handIn("note: the ice is thin today")).toBe("note: the ice is thick today");
  expect(handIn("the ice is gone today")).toBe("the ice is thickgone today");
});

test("typing in two places goes as two edits", () => {
  const tab = new Tab("a b");
  tab.type(3, "2");
  tab.type(1, "1");
  expect(tab.replica.next()?.patches).toEqual([[1, 0, "1"]]);
  tab.hear("v1", [1, 0, "1"], "tab-0");
  expect(tab.replica.next()?.patches).toEqual([[4, 0, "2"]]);
});
