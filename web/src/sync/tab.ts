// All the typing that one tab answers for.
//
// At each keystroke a session's pending typing is stored in the browser as a draft, under its tab's name. A tab holds
// a lock on that name for as long as it lives. Another tab that gets the lock goes on with the drafts, each in a
// session that has no editor. Where locks are only asked about, a tab that was merely paused can be taken for dead. So no
// tab writes a draft without looking whether another has written it since, and one that finds so sends none of that
// typing any more. A tab that wakes to waiting keys can write before the other's write has got to it, and so wipe that
// out. So the other also leaves a mark, under a key that the first does not write. The first keeps room for that in
// the storage, which may be full by then.

import { computed, signal } from "@preact/signals";
import { freshId } from "../peer/api";
import { Shelf, type Store } from "../storage";
import type { Typing } from "./hunks";
import type { Locks } from "./locks";
import { type Draft, Replica, type Sent } from "./replica";
import { type Claim, type Owner, Session } from "./session";
import { UnsavedList } from "./unsaved";

/** Browsers store about five million units. A draft that cannot fit is not worth making at every keystroke. */
const MOST_STORED = { places: 20_000, units: 5_000_000 };

/** Most marks are for tabs that are really gone, so they must take little room, and not for long. */
const MARK = { mostUnits: 50_000, endUnits: 1000, keptMs: 3600 * 1000 };

/** Enough for a mark that has only the end of the typing, though JSON may take six units for each. */
const ROOM_FOR_A_MARK = " ".repeat(8 * MARK.endUnits);

export interface Browser {
  store: Store;
  locks: Locks;
  openSocket(): WebSocket;
  now(): number;
  /** The key of the peer that serves the page, once it has answered. */
  peerKey(): string | undefined;
  /** Who is signed in, by then. Null for the laptop's owner. */
  person?(): string | null | undefined;
  noteSaved(): void;
}

interface StoredDraft extends Draft {
  doc: string;
  /** A draft from before identities has none. Its document is the first that had that name. */
  identity?: string;
  peerKey: string | undefined;
  /** Who typed it. A draft of 0.10.0 does not say, and goes on for whoever is signed in. */
  person?: string | null;
}

/** That another tab has gone on with a draft. */
interface Mark extends Pick<Draft, "nextId" | "takeBacks"> {
  at: number;
  typing: Typing[];
  /** That is only the end of it. */
  isCut: boolean;
  /** The first edit that it has made of that. */
  sent?: Sent;
}

export class Tab {
  readonly unsaved: UnsavedList;
  private readonly sessions = signal(new Map<string, Session>());
  /** Sessions with typing that is not on the peer's disk. They include documents that the user has left. */
  readonly pending = computed(() => [...this.sessions.value.values()].filter((session) => !session.isSaved.value));
  /** How many drafts other tabs have, living or not. */
  readonly draftsElsewhere = signal(0);
  /** There is pending typing that the storage has no room for. */
  readonly isOverflowing = signal(false);

  private readonly name = freshId();
  private readonly drafts: Shelf<StoredDraft>;
  private readonly marks: Shelf<Mark>;
  private readonly rooms: Shelf<string>;
  /** Each session's draft, as this tab last read or wrote it. */
  private readonly known = new Map<string, string | null>();
  private readonly overflowing = new Set<string>();
  private opened = 0;

  constructor(private readonly browser: Browser) {
    this.unsaved = new UnsavedList(browser.store);
    this.drafts = new Shelf(browser.store, "driftline.draft.");
    this.marks = new Shelf(browser.store, "driftline.taken.");
    this.rooms = new Shelf(browser.store, "driftline.room.");
    browser.locks.hold(this.name);
    this.refresh();
  }

  /** Whether the tab could be closed now, and nothing lost. */
  get isAllStored(): boolean {
    return !this.isOverflowing.peek() && this.unsaved.isStored;
  }

  open(doc: string): Session {
    return this.start(`${this.name}.${this.opened++}`, doc, new Replica());
  }

  /** Takes in what other tabs have stored. */
  refresh(): void {
    for (const [key, session] of this.sessions.peek()) if (this.isOverwritten(key) || this.markOn(key)) session.flush();
    this.unsaved.refresh();
    this.draftsElsewhere.value = this.keysElsewhere().length;
  }

  /** Goes on with the drafts of tabs that are gone. */
  async adoptDrafts(): Promise<void> {
    const peerKey = this.browser.peerKey();
    const isOld = (key: string) => this.browser.now() - (this.marks.get(key)?.at ?? 0) > MARK.keptMs;
    for (const key of this.marks.keys().filter(isOld)) this.marks.remove(key);
    const isUnused = (key: string) => this.drafts.json(key) === null && !this.sessions.peek().has(key);
    for (const key of this.rooms.keys().filter(isUnused)) this.rooms.remove(key);
    for (const name of new Set(peerKey === undefined ? [] : this.keysElsewhere().map(tabOf))) {
      if (!(await this.browser.locks.tryHold(name))) continue;
      for (const key of this.keysElsewhere().filter((key) => tabOf(key) === name)) {
        const draft = this.drafts.get(key);
        if (!draft) continue;
        const isAnothers = draft.person !== undefined && !isSame(draft.person, this.browser.person?.());
        if (draft.peerKey === peerKey && !isAnothers) {
          this.start(key, draft.doc, new Replica(draft), draft.identity ?? `${draft.doc}\u001f0`).leave();
        } else {
          this.drafts.remove(key);
          const reason = draft.peerKey !== peerKey ? "other-peer" : "other-person";
          this.unsaved.add(draft.doc, this.browser.now(), reason, draft.hunks);
        }
      }
    }
    this.refresh();
  }

  private keysElsewhere(): string[] {
    return this.drafts.keys().filter((key) => !this.sessions.peek().has(key));
  }

  private start(key: string, doc: string, replica: Replica, identity?: string): Session {
    const { browser } = this;
    const [peerKey, person] = [browser.peerKey(), browser.person?.()];
    const found = this.drafts.json(key);
    this.known.set(key, found);
    let needsMark = found !== null && !browser.locks.areSure;
    let sentElsewhere: Sent | undefined;
    const owner: Owner = {
      openSocket: browser.openSocket,
      now: browser.now,
      noteSaved: browser.noteSaved,
      heed: () => {
        const sent = this.isOverwritten(key) ? this.drafts.get(key)?.sent : this.markOn(key)?.sent;
        const claim = this.heed(key, session.name.peek(), replica);
        if (claim === "shared") sentElsewhere = sent;
        return claim;
      },
      sentElsewhere: () => sentElsewhere,
      keep: () => {
        this.keep(key, { doc: session.name.peek(), identity: session.identity, peerKey, person }, replica);
        // Once it has placed the draft it goes on with it, even if there was no room to write that anew.
        if (!needsMark || (this.known.get(key) === found && replica.idAfterDraft)) return;
        needsMark = false;
        this.leaveMark(key, found!, replica.unanswered);
      },
      setAside: (typing, reason) => {
        // The list may need the draft's room. What is still pending is stored again before anything else happens.
        this.drafts.remove(key);
        this.known.set(key, null);
        this.unsaved.add(session.name.peek(), browser.now(), reason, typing);
      },
      forget: () => {
        this.known.delete(key);
        this.noteStored(key, true);
        this.sessions.value = new Map([...this.sessions.peek()].filter(([other]) => other !== key));
      },
    };
    const session = new Session(doc, replica, owner, identity);
    this.sessions.value = new Map(this.sessions.peek()).set(key, session);
    return session;
  }

  private leaveMark(key: string, draft: string, sent?: Sent): void {
    const { nextId, takeBacks, hunks }: Draft = JSON.parse(draft);
    const put = (typing: Typing[], isCut: boolean) =>
      this.marks.put(key, { at: this.browser.now(), nextId, takeBacks, typing, isCut, sent: isCut ? undefined : sent });
    this.rooms.remove(key);
    if (draft.length > MARK.mostUnits || !put(hunks, false)) put(hunks.slice(-1).map(endOf), true);
  }

  /** False if another tab could take this one for dead, and would find no room to say so. */
  private keepRoomForAMark(key: string): boolean {
    if (this.browser.locks.areSure || tabOf(key) !== this.name) return true;
    return this.rooms.json(key) !== null || this.rooms.put(key, ROOM_FOR_A_MARK);
  }

  private isOverwritten(key: string): boolean {
    return this.drafts.json(key) !== this.known.get(key);
  }

  private markOn(key: string): Mark | undefined {
    return tabOf(key) === this.name ? this.marks.get(key) : undefined;
  }

  /** Lists what the other tab went on with, if the user has deleted it here. False if the mark is no news. */
  private takeMark(key: string, doc: string, replica: Replica): boolean {
    const mark = this.markOn(key);
    if (!mark) return false;
    const isNews = replica.stillCountsFrom(mark.nextId);
    const pending = replica.hunks();
    const gone = mark.typing.filter((piece) => mark.isCut || !pending.some((hunk) => includes(hunk, piece)));
    if (isNews && gone.length > 0 && replica.hasTakenBackSince(mark))
      this.unsaved.add(doc, this.browser.now(), mark.isCut ? "taken-back-in-part" : "taken-back", gone);
    this.marks.remove(key);
    return isNews;
  }

  private heed(key: string, doc: string, replica: Replica): Claim {
    if (!this.takeMark(key, doc, replica) && !this.isOverwritten(key)) return "ours";
    if (tabOf(key) !== this.name) return "theirs";
    this.known.set(key, this.drafts.json(key));
    return "shared";
  }

  private keep(key: string, whose: Omit<StoredDraft, keyof Draft>, replica: Replica): void {
    const { places, units } = replica.size;
    const mayFit = places <= MOST_STORED.places && units <= MOST_STORED.units;
    if (replica.isSaved) this.drafts.remove(key);
    // Otherwise an older draft stays. If the tab has saved more since, whoever goes on with it finds its next id used.
    const isStored =
      replica.isSaved ||
      (mayFit &&
        this.keepRoomForAMark(key) &&
        this.drafts.put(key, { ...replica.draft(this.browser.now()), ...whose }));
    this.known.set(key, this.drafts.json(key));
    this.noteStored(key, isStored);
  }

  private noteStored(key: string, isStored: boolean): void {
    if (isStored) this.overflowing.delete(key);
    else this.overflowing.add(key);
    this.isOverflowing.value = this.overflowing.size > 0;
  }
}

/** The peer ignores case in a person's name. */
const isSame = (one: string | null, other?: string | null) => one?.toLowerCase() === other?.toLowerCase();

function tabOf(key: string): string {
  return key.split(".")[0];
}

function endOf({ text, before, deleted, after }: Typing): Typing {
  const end = text.slice(-MARK.endUnits);
  return end === text
    ? { text, before, deleted, after }
    : { text: end.toWellFormed(), before: "…", deleted: "", after };
}

function includes(typing: Typing, part: Typing): boolean {
  return typing.text.includes(part.text) && typing.deleted.includes(part.deleted);
}
