// Two tabs that have one draft, because one was taken for dead. The peer is played by hand.

import { ChangeSet } from "@codemirror/state";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Profile } from "../../tests/random/typist";
import { Tab } from "./tab";

const DAY_MS = 86_400_000;

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

class Socket {
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: string }) => void;
  readonly sent: { type: string; id?: string; patches?: unknown }[] = [];

  send = (data: string) => this.sent.push(JSON.parse(data));
  close = () => {};
  say = (message: object) => this.onmessage?.({ data: JSON.stringify(message) });
  tell = (text: string, ...runs: string[]) =>
    this.say({ type: "text", name: "log", identity: "the log", text, version: text, runs });

  get edits() {
    return this.sent.filter(({ type }) => type === "edit");
  }
}

function draftKey(store: Profile) {
  return Array.from({ length: store.length }, (_, index) => store.key(index)).find((key) => key.includes("draft"))!;
}

/** From now on the storage has not one unit to spare. */
function fill(store: Profile) {
  const size = (key: string, value = store.getItem(key)) => (value === null ? 0 : key.length + value.length);
  const used = () => Array.from({ length: store.length }, (_, at) => size(store.key(at))).reduce((a, b) => a + b, 0);
  const [quota, setItem] = [used(), store.setItem.bind(store)];
  store.setItem = (key, value) => {
    if (used() - size(key) + size(key, value) > quota) throw new Error("the storage is full");
    setItem(key, value);
  };
}

/** It takes every other tab for dead. */
function openTab(store: Profile) {
  const sockets: Socket[] = [];
  const tab = new Tab({
    store,
    locks: { hold: () => {}, tryHold: async () => true },
    openSocket: () => (sockets.push(new Socket()), sockets.at(-1) as unknown as WebSocket),
    now: () => Date.now(),
    peerKey: () => "ship",
    noteSaved: () => {},
  });
  return {
    tab,
    listed: () => tab.unsaved.entries.value.flatMap(({ reason, typing }) => typing.map(({ text }) => [reason, text])),
    connect() {
      vi.advanceTimersByTime(1000);
      sockets.at(-1)!.onopen?.();
      return sockets.at(-1)!;
    },
  };
}

/** "Day 2." waits in one tab, whose peer is down, and another has taken it over.
 * If that `isUnseen`, the other's writes do not get to the first, as for a moment after it wakes. */
async function shared({ isUnseen = false, typed = "Day 2." } = {}) {
  const store = new Profile();
  const heirs = isUnseen ? new Profile() : store;
  const [owner, heir] = [openTab(store), openTab(heirs)];
  const session = owner.tab.open("log");
  const type = (insert: string) => {
    const { length } = session.replica.shown;
    session.type(ChangeSet.of({ from: length, insert }, length));
  };
  const socket = owner.connect();
  socket.tell("Log: ", "a:0:5");
  socket.onclose!();
  type(typed);
  for (let at = 0; at < store.length; at++) heirs.setItem(store.key(at), store.getItem(store.key(at))!);
  await heir.tab.adoptDrafts();
  /** The other's writes get to the first, but for those that its own have replaced. */
  const catchUp = () => {
    const keys = Array.from({ length: heirs.length }, (_, index) => heirs.key(index));
    for (const key of keys) if (!key.includes("draft")) store.setItem(key, heirs.getItem(key)!);
    owner.tab.refresh();
  };
  return { store, heirs, owner, heir, session, type, catchUp };
}

function saveDay2(socket: Socket) {
  socket.tell("Log: ", "a:0:5");
  const [{ id, patches }] = socket.edits;
  socket.say({ type: "change", id, patches, ids: "a:5:6", runs: ["a:5:6"], version: "2", author: "me" });
}

test("what a paused tab types after its draft was taken over is saved too", async () => {
  const { heir, type } = await shared();
  type(" Crevasse.");
  heir.connect().tell("Log: ", "a:0:5");
  await heir.tab.adoptDrafts();
  const socket = heir.connect();
  socket.tell("Log: ", "a:0:5");
  expect(socket.edits.map(({ patches }) => patches)).toEqual([[[5, 0, "Day 2. Crevasse."]]]);
});

test("a paused tab that wakes after two days does not save again what another has saved for it", async () => {
  const { owner, heir } = await shared();
  saveDay2(heir.connect());
  vi.setSystemTime(Date.now() + 2 * DAY_MS);
  const socket = owner.connect();
  socket.tell("Log: Day 2.", "a:0:11");
  expect([socket.edits, owner.listed()]).toEqual([[], [["unknown", "Day 2."]]]);
});

test("an edit does not pass for saved because another tab has saved less under its id", async () => {
  const { owner, heir, type } = await shared({ isUnseen: true });
  saveDay2(heir.connect());
  type(" Crevasse.");
  const first = owner.connect();
  first.tell("Log: Day 2.", "a:0:11");
  first.onclose!();
  const second = owner.connect();
  second.say({ type: "saved", id: second.edits[0].id, ids: "a:5:6" });
  second.tell("Log: Day 2.", "a:0:11");
  expect(owner.listed()).toEqual([["unknown", "Day 2. Crevasse."]]);
});

test("nor because another tab has saved the same, which the text had when the edit was made", async () => {
  const { owner, heir, session } = await shared({ isUnseen: true });
  saveDay2(heir.connect());
  const first = owner.connect();
  first.tell("Log: Day 2.", "a:0:11");
  first.onclose!();
  const second = owner.connect();
  second.say({ type: "saved", id: first.edits[0].id, ids: "a:5:6" });
  second.tell("Log: Day 2.", "a:0:11");
  expect(session.replica.shown.toString()).toBe("Log: Day 2.");
});

test("nor does a delete that a colleague has made too, because another tab has saved text under its id", async () => {
  const { owner, session } = await shared({ isUnseen: true });
  session.type(ChangeSet.of({ from: 0, to: 1 }, 11));
  const first = owner.connect();
  first.tell("Log: ", "a:0:5");
  first.onclose!();
  const second = owner.connect();
  second.say({ type: "saved", id: first.edits[0].id, ids: "a:5:6" });
  second.tell("og: Day 2.", "a:1:10");
  expect(second.edits.slice(1)).toEqual([]);
  expect(owner.listed()).toContainEqual(["unknown", "Day 2."]);
});

test("an edit whose base was too old leaves no id unused, under which an older draft would be saved again", async () => {
  const { owner, heir } = await shared({ isUnseen: true });
  const theirs = heir.connect();
  theirs.tell("Log: ", "a:0:5");
  theirs.say({ type: "error", code: "base-too-old", status: 409 });
  theirs.tell("Log: ", "a:0:5");
  const ours = owner.connect();
  ours.tell("Log: Day 2.", "a:0:11");
  expect(ours.edits[0].id).toBe(theirs.edits[1].id);
});

test.each(["a key", "the storage", "its socket"])(
  "a tab that learns from %s that another has gone on with its typing lists it, and neither sends any more of it",
  async (news) => {
    const { owner, heir, session, type } = await shared();
    saveDay2(heir.connect());
    if (news === "a key") type(" Crevasse.");
    if (news === "the storage") owner.tab.refresh();
    if (news === "its socket") owner.connect();
    await heir.tab.adoptDrafts();
    const socket = owner.connect();
    socket.tell("Log: Day 2.", "a:0:11");
    expect([socket.edits, heir.tab.pending.value]).toEqual([[], []]);
    expect(owner.listed()).toEqual([["unknown", news === "a key" ? "Day 2. Crevasse." : "Day 2."]]);
    expect(session.replica.shown.toString()).toBe("Log: Day 2.");
  },
);

test("what it types after that is saved, under an id of its own", async () => {
  const { owner, heir, type } = await shared();
  const theirs = heir.connect();
  saveDay2(theirs);
  owner.tab.refresh();
  type("Crevasse.");
  const socket = owner.connect();
  socket.tell("Log: Day 2.", "a:0:11");
  expect(socket.edits.map(({ patches }) => patches)).toEqual([[[11, 0, "Crevasse."]]]);
  expect(socket.edits[0].id).not.toBe(theirs.edits[0].id);
});

test("nor does a delete, because another tab has deleted less", () => {
  const { tab, connect } = openTab(new Profile());
  const session = tab.open("log");
  const first = connect();
  first.tell("Log: ", "a:0:5");
  session.type(ChangeSet.of({ from: 3, to: 5 }, 5));
  first.onclose!();
  const second = connect();
  second.say({ type: "saved", id: second.edits[0].id, ids: "a:5:1" });
  second.tell("Log:", "a:0:4");
  expect(tab.unsaved.entries.value.map(({ typing }) => typing[0].deleted)).toEqual([": "]);
});

test("nor when that smaller delete comes as a change, just ahead of the answer", () => {
  const { tab, connect } = openTab(new Profile());
  const session = tab.open("log");
  const socket = connect();
  socket.tell("Log: ", "a:0:5");
  session.type(ChangeSet.of({ from: 3, to: 5 }, 5));
  const [{ id }] = socket.edits;
  socket.say({ type: "change", id, patches: [[4, 1, ""]], ids: "a:5:1", runs: [], version: "2", author: "me" });
  socket.say({ type: "saved", id, ids: "a:5:1" });
  expect(tab.unsaved.entries.value.map(({ typing }) => typing[0].deleted)).toEqual([":"]);
  expect(session.replica.shown.toString()).toBe("Log:");
});

test("typing that a paused tab takes back is deleted or listed, though another has saved it", async () => {
  const { owner, heir, session } = await shared();
  saveDay2(heir.connect());
  session.type(ChangeSet.of({ from: 5, to: 11 }, 11));
  const socket = owner.connect();
  socket.tell("Log: Day 2.", "a:0:11");
  expect([...socket.edits, ...owner.listed()]).toEqual([["taken-back", "Day 2."]]);
});

test("and though the keys come before the other's writes", async () => {
  const { owner, heir, session, catchUp } = await shared({ isUnseen: true });
  saveDay2(heir.connect());
  session.type(ChangeSet.of({ from: 5, to: 11 }, 11));
  catchUp();
  expect(owner.listed()).toEqual([["taken-back", "Day 2."]]);
});

test("a correction that comes before the other's writes is listed, and not sent under the id that it used", async () => {
  const { owner, heir, session, catchUp } = await shared({ isUnseen: true });
  saveDay2(heir.connect());
  session.type(ChangeSet.of({ from: 10, to: 11, insert: "!" }, 11));
  catchUp();
  const socket = owner.connect();
  socket.tell("Log: ", "a:0:5");
  expect(socket.edits).toEqual([]);
  expect(owner.listed()).toContainEqual(["unknown", "Day 2!"]);
});

test("until the text is back, a woken tab deletes only what it has typed since", async () => {
  const { owner, heir, session, type } = await shared();
  saveDay2(heir.connect());
  const refusesBackspace = () => {
    const { length } = session.replica.shown;
    return session.refuses(ChangeSet.of({ from: length - 1, to: length }, length));
  };
  owner.tab.refresh();
  expect(refusesBackspace()).toBe(true);
  type("!");
  expect(refusesBackspace()).toBe(false);
  session.type(ChangeSet.of({ from: 5, to: 6 }, 6));
  owner.connect().tell("Log: Day 2.", "a:0:11");
  expect(refusesBackspace()).toBe(false);
});

test("typing that a woken tab has saved itself is not listed as taken back, despite an earlier correction", async () => {
  const [store, heirs] = [new Profile(), new Profile()];
  const [owner, heir] = [openTab(store), openTab(heirs)];
  const session = owner.tab.open("log");
  const socket = owner.connect();
  socket.tell("Log: ", "a:0:5");
  session.type(ChangeSet.of({ from: 5, insert: "D" }, 5));
  session.type(ChangeSet.of({ from: 6, insert: "ay 3" }, 6));
  session.type(ChangeSet.of({ from: 9, to: 10, insert: "2." }, 10));
  heirs.setItem(draftKey(store), store.getItem(draftKey(store))!);
  await heir.tab.adoptDrafts();
  const { id, patches } = socket.edits[0];
  const heirSocket = heir.connect();
  heirSocket.say({ type: "saved", id, ids: "a:5:1" });
  heirSocket.tell("Log: D", "a:0:6");
  socket.say({ type: "change", id, patches, ids: "a:5:1", runs: ["a:5:1"], version: "2", author: "ship" });
  const mark = Array.from({ length: heirs.length }, (_, at) => heirs.key(at)).find((key) => key.includes("taken"))!;
  store.setItem(mark, heirs.getItem(mark)!);
  owner.tab.refresh();
  expect(owner.listed()).toEqual([["unknown", "ay 2."]]);
});

test("a mark that comes after the typing was listed lists nothing more", async () => {
  const { store, owner, heir, type, catchUp } = await shared({ isUnseen: true });
  saveDay2(heir.connect());
  store.removeItem(draftKey(store));
  owner.tab.refresh();
  type("Crevasse.");
  catchUp();
  expect(owner.listed()).toEqual([["unknown", "Day 2."]]);
});

test.each([5, 60_000])(
  "Backspaces that come before the other's writes are listed, however long the draft, down to %i",
  async (from) => {
    const { owner, heir, session, catchUp } = await shared({ isUnseen: true, typed: "Day 2.".repeat(10_000) });
    heir.connect().tell("Log: ", "a:0:5");
    session.type(ChangeSet.of({ from, to: 60_005 }, 60_005));
    catchUp();
    expect(owner.listed()).toContainEqual(["taken-back-in-part", "Day 2.".repeat(10_000).slice(-1000)]);
    expect(owner.listed()).toHaveLength(from === 5 ? 1 : 2);
  },
);

test.each([1, 5000])("and though the storage has filled up since %i words were typed", async (words) => {
  const { owner, heir, heirs, session, catchUp } = await shared({ isUnseen: true, typed: "Day 2.".repeat(words) });
  fill(heirs);
  const socket = heir.connect();
  socket.tell("Log: ", "a:0:5");
  expect(socket.edits).toHaveLength(1);
  session.type(ChangeSet.of({ from: 5, to: 5 + 6 * words }, 5 + 6 * words));
  catchUp();
  expect(owner.listed().map(([reason]) => reason)).toEqual([words === 1 ? "taken-back" : "taken-back-in-part"]);
});

test.each([
  ["this release", "not saved", "Log: ", true],
  ["this release", "in doubt", "Log: ", false],
  ["the first release", "in doubt", "Log: ", true],
  ["the first release", "in doubt", "Log: Day 2.", false],
])("a draft of %s whose next id is %s goes into %j: %s", async (release, answer, text, goesIn) => {
  const store = new Profile();
  const left = { stream: "a", counter: 4, length: 1 };
  const hunks = [{ text: "Day 2.", before: "Log: ", deleted: "", after: "", left, deletes: [] }];
  const run = release === "this release" ? { run: "1f" } : {};
  const draft = { hunks, nextId: "old-3", takeBacks: 0, at: Date.now(), doc: "log", peerKey: "ship", ...run };
  store.setItem("driftline.draft.gone.0", JSON.stringify(draft));
  const heir = openTab(store);
  await heir.tab.adoptDrafts();
  const socket = heir.connect();
  expect(socket.sent[0]).toMatchObject({ type: "recall", id: "old-3", ...run });
  const maybe_saved_before = answer === "in doubt";
  socket.say({ type: "error", id: "old-3", code: "no-such-edit", status: 404, maybe_saved_before });
  socket.tell(text, `a:0:${text.length}`);
  expect(socket.edits.map(({ id, patches }) => [id, patches])).toEqual(goesIn ? [["old-3", [[5, 0, "Day 2."]]]] : []);
  expect(heir.listed()).toEqual(goesIn ? [] : [["unknown", "Day 2."]]);
});

test.each([
  ["all of it", "Log: Day 2.", "Log: Day 2.!"],
  ["its start", "Log: Day", "Log: Day!"],
  ["none of it", "Log: ", "Log: !"],
  ["all of it, and a colleague's line", "Log: Day 2.\nFog.", "Log: Day 2.!\nFog."],
  ["a colleague's words, and then all of it", "Log: Fog. Day 2.", "Log: Fog. Day 2.!"],
  ["only a colleague's line", "Log: \nFog.", "Log: !\nFog."],
])("keys that come before the text go behind the listed typing, if the text has %s", async (_name, text, wanted) => {
  const { owner, heir, session, type } = await shared();
  heir.connect().tell("Log: ", "a:0:5");
  owner.tab.refresh();
  type("!");
  owner.connect().tell(text, `a:0:${text.length}`);
  expect(session.replica.shown.toString()).toBe(wanted);
});

test.each([false, true])(
  "keys go behind the listed typing, though the other tab's edit is still on its way (its draft wiped out: %s)",
  async (isUnseen) => {
    const { owner, heir, session, type, catchUp } = await shared({ isUnseen });
    const theirs = heir.connect();
    theirs.tell("Log: ", "a:0:5");
    catchUp();
    type("!");
    const socket = owner.connect();
    // The peer saves an id once, whichever tab's request comes first.
    expect(socket.sent.map(({ type }) => type)).toEqual(["edit", "watch"]);
    expect(socket.edits).toEqual(theirs.edits);
    socket.say({ type: "saved", id: socket.edits[0].id, ids: "a:5:6" });
    socket.tell("Log: Day 2.", "a:0:11");
    expect(session.replica.shown.toString()).toBe("Log: Day 2.!");
    expect(socket.edits[1].patches).toEqual([[11, 0, "!"]]);
  },
);

test("a refusal of the other tab's edit costs no new key", async () => {
  const { owner, heir, type } = await shared();
  heir.connect().tell("Log: ", "a:0:5");
  owner.tab.refresh();
  type("!");
  const socket = owner.connect();
  socket.say({ type: "error", id: socket.edits[0].id, code: "too-large", status: 413 });
  socket.tell("Log: ", "a:0:5");
  expect(socket.edits[1].patches).toEqual([[5, 0, "!"]]);
});

test("the cursor is told of listed typing that comes back later than the text, and in parts", async () => {
  const { owner, heir, session } = await shared();
  heir.connect().tell("Log: ", "a:0:5");
  owner.tab.refresh();
  owner.connect().tell("Log: ", "a:0:5");
  const ends = ["Fog", "Day", " 2.", "Day"].map((text) => session.endOfReturningTyping(text));
  expect(ends).toEqual([undefined, 3, 3, undefined]);
});

test("the mark for a tab that never wakes is cleared away", async () => {
  const { store, heir } = await shared();
  saveDay2(heir.connect());
  vi.setSystemTime(Date.now() + DAY_MS);
  await heir.tab.adoptDrafts();
  expect(store.length).toBe(0);
});

test("it is listed once, however many keys follow, and not as taken back for a key that deletes other text", async () => {
  const { owner, heir, session } = await shared();
  saveDay2(heir.connect());
  session.type(ChangeSet.of({ from: 4, to: 5 }, 11));
  for (const to of [5, 4, 3]) session.type(ChangeSet.of({ from: to - 1, to }, to));
  expect(owner.listed()).toEqual([["unknown", "Day 2."]]);
});

test("and though the other has saved it in parts, while the first was opening its socket", async () => {
  const { owner, heir, session } = await shared();
  session.type(ChangeSet.of({ from: 0, insert: "A" }, 11));
  heir.tab.refresh();
  await heir.tab.adoptDrafts();
  const theirs = heir.connect();
  theirs.tell("Log: ", "a:0:5");
  theirs.say({ ...theirs.edits[0], type: "change", ids: "a:5:1", runs: ["a:5:1"], version: "2", author: "me" });
  owner.connect();
  theirs.say({ ...theirs.edits[1], type: "change", ids: "a:6:6", runs: ["a:6:6"], version: "3", author: "me" });
  session.type(ChangeSet.of({ from: 0, to: 1 }, session.replica.shown.length));
  expect(owner.listed().map(([, text]) => text)).toContain("A");
});

test("a delete within an edit that may have been saved is listed with it", async () => {
  const store = new Profile();
  const [owner, heir] = [openTab(store), openTab(store)];
  const session = owner.tab.open("log");
  const first = owner.connect();
  first.tell("Log: ", "a:0:5");
  session.type(ChangeSet.of({ from: 5, insert: "Not safe." }, 5));
  first.onclose!();
  session.type(ChangeSet.of({ from: 5, to: 9 }, 14));
  await heir.tab.adoptDrafts();
  // A colleague has taken the full stop. The heir's delete never gets to the peer.
  for (const tab of [heir, owner]) {
    const socket = tab.connect();
    socket.say({ type: "saved", id: first.edits[0].id, ids: "a:5:9" });
    socket.tell("Log: Not safe", "a:0:13");
  }
  const typing = owner.tab.unsaved.entries.value.flatMap(({ typing }) => typing);
  expect(typing.map(({ text, deleted }) => `+${text} -${deleted}`)).toEqual(["+safe. -", "+ -Not "]);
});

test("a delete that is undone while another tab sends it is not dropped as no change", async () => {
  const store = new Profile();
  const [owner, heir] = [openTab(store), openTab(store)];
  const session = owner.tab.open("log");
  const first = owner.connect();
  first.tell("Log: ", "a:0:5");
  first.onclose!();
  session.type(ChangeSet.of({ from: 0, to: 3 }, 5));
  await heir.tab.adoptDrafts();
  heir.connect().tell("Log: ", "a:0:5");
  session.type(ChangeSet.of({ from: 0, insert: "Log" }, 2));
  const socket = owner.connect();
  socket.tell("Log: ", "a:0:5");
  expect([socket.edits, owner.listed()]).toEqual([[], [["unknown", "Log"]]]);
});

test("a saved draft that a crash of the browser brings back is not saved again two days later", async () => {
  const { store, heir } = await shared();
  const [key, draft] = [draftKey(store), store.getItem(draftKey(store))!];
  saveDay2(heir.connect());
  store.setItem(key, draft);
  vi.setSystemTime(Date.now() + 2 * DAY_MS);
  const next = openTab(store);
  await next.tab.adoptDrafts();
  const socket = next.connect();
  socket.tell("Log: Day 2.", "a:0:11");
  expect([socket.edits, next.listed()]).toEqual([[], [["unknown", "Day 2."]]]);
});

test("a text is not fresh while a full disk keeps its changes away", () => {
  const { tab, connect } = openTab(new Profile());
  const session = tab.open("log");
  const socket = connect();
  socket.tell("Log: ", "a:0:5");
  expect(session.isFresh.value).toBe(true);
  session.type(ChangeSet.of({ from: 5, insert: "x" }, 5));
  socket.say({ type: "error", code: "disk-full", status: 507, detail: "the disk is full" });
  expect(session.isFresh.value).toBe(false);
});

test("a text is not fresh while its socket is silent", () => {
  const { tab, connect } = openTab(new Profile());
  const session = tab.open("log");
  const socket = connect();
  socket.tell("Log: ", "a:0:5");
  vi.advanceTimersByTime(10_000);
  expect([session.isFresh.value, socket.sent.at(-1)!.type]).toEqual([false, "ping"]);
  socket.say({ type: "state", fresh: true, confirmed: true });
  expect(session.isFresh.value).toBe(true);
});

test("a text is not fresh on the word of a neighbour that may be as stale", () => {
  const { tab, connect } = openTab(new Profile());
  const session = tab.open("log");
  const socket = connect();
  socket.tell("Runway open.", "a:0:12");
  socket.say({ type: "state", fresh: true, confirmed: false });
  expect(session.isFresh.value).toBe(false);
});
