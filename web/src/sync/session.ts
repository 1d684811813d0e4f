// Keeps a replica in step with the peer over a WebSocket, through any number of restarts.
//
// After any gap it first gets an answer to the edit that has none, and only then asks for the text. So the replica
// always knows whether that text includes its edit.

import type { ChangeSet } from "@codemirror/state";
import { computed, signal } from "@preact/signals";
import type { LiveMessage, Watched } from "../peer/types";
import { Copy } from "./copy";
import { areUntouched, endOfOwn, type Hunk, type Typing } from "./hunks";
import { insertedBy } from "./patches";
import type { Answer, Effect, Replica, Sent } from "./replica";
import type { Reason } from "./unsaved";

const RECONNECT_MS = 500;

/** A peer that hangs, or a network that is gone, closes no socket. So it is asked this often, and has as long to answer. */
const PING_MS = 4000;

/** How long the peer can be trusted to know an edit's id, with an hour to spare. */
export const ID_MEMORY_MS = 23 * 3600 * 1000;

/**
 * Whose the pending typing is. If another tab has written the draft, an heir leaves it to that tab: it is "theirs".
 * The tab where it was typed cannot tell how much of it the other has saved: it is "shared".
 */
export type Claim = "ours" | "theirs" | "shared";

/** What a session needs of its tab. */
export interface Owner {
  openSocket(): WebSocket;
  now(): number;
  noteSaved(): void;
  /** Looks whether another tab has written the draft. */
  heed(): Claim;
  /** When that was last "shared": the edit to which the other tab had no answer yet. */
  sentElsewhere?(): Sent | undefined;
  /** The replica's pending typing may have changed. Nothing is sent until this has returned. */
  keep(): void;
  setAside(typing: Typing[], reason: Reason): void;
  /** The session was left, and has nothing more to save or has given way. */
  forget(): void;
}

export class Session {
  readonly hasText = signal(false);
  readonly isSaved = signal(true);
  private readonly live = signal(false);
  private readonly isCalledFresh = signal(true);
  /** False if the peer says that the text may be stale, or its changes are not getting here. */
  readonly isFresh = computed(() => this.live.value && this.isCalledFresh.value);
  /** Its user has left the document, and the peer cannot take the typing just now. */
  readonly isWaiting = signal(false);
  /** Shared typing is out of the editor, which deletes no saved text until it is back. */
  readonly isGuarded = signal(false);
  /** What the document is called now, or was when it went to the trash. */
  readonly name = signal("");
  readonly isTrashed = signal(false);
  readonly isRevoked = signal(false);
  /** The peer's last refusal, until it takes something again. */
  readonly refusal = signal<{ code: string; detail: string }>();
  /** Its user wants to write, and does not wait for a peer with an old disk to catch up. */
  readonly takesOldText = signal(false);
  /** `author` is null where the peer cannot say. */
  onChanges: (changes: ChangeSet, author: string | null) => void = () => {};
  /** Where the editor's cursor is. */
  cursor: () => number = () => Infinity;

  private socket!: WebSocket;
  /** What this socket calls the document. */
  private address = "";
  private retry?: ReturnType<typeof setTimeout>;
  private pinging?: ReturnType<typeof setInterval>;
  private isPingAnswered = true;
  private answer?: Answer;
  private isLeft = false;
  /** The unanswered edit may have got to the peer before. */
  private isRetry = false;
  /** The peer has said so, and not since when. */
  private mayLackIds = false;
  /** Shared typing that has left the editor, and may come back with the next text. */
  private listed: Hunk[] = [];
  /** The same without what stood behind the cursor, such as the line break that closes an entry. New keys go on from this. */
  private beforeTheCursor: Hunk[] = [];
  /** What has yet to come back of that. If the other tab had to place it anew, that can be later than the text. */
  private returning: string[] = [];
  /** The other tab's edit. It is sent from here too, so that the next text has it, and new keys can go behind it. */
  private theirs?: Sent;

  constructor(
    private readonly doc: string,
    readonly replica: Replica,
    private readonly owner: Owner,
    /** Once it is known, typing goes to this document, whatever becomes of its name. */
    public identity?: string,
  ) {
    this.name.value = doc;
    this.connect();
  }

  /** The replica has had every change so far. Otherwise it waits for an answer, or for the text. */
  private get isLive(): boolean {
    return this.live.peek();
  }

  private set isLive(isLive: boolean) {
    this.live.value = isLive;
  }

  type(changes: ChangeSet, putsBack = false): void {
    const isShared = this.owner.heed() === "shared";
    const takenBack = isShared ? this.replica.takenBackBy(changes) : [];
    if (takenBack.length > 0) this.owner.setAside(takenBack, "taken-back");
    this.replica.type(changes, putsBack);
    if (this.listed.length === 0) this.returning = [];
    if (isShared) this.listShared();
    else this.flush();
  }

  /** While shared typing is out of the editor, keys that are meant to delete it would meet its neighbours. */
  refuses(changes: ChangeSet): boolean {
    return this.isGuarded.peek() && this.replica.losesSavedTextBy(changes);
  }

  /** If this text, which is just coming from the peer, has the user's own as another tab has saved it: where that ends. */
  endOfReturningTyping(text: string, mustBeWhole = false): number | undefined {
    for (const [index, own] of this.returning.entries()) {
      const end = mustBeWhole && !text.includes(own) ? undefined : endOfOwn(own, text);
      if (end === undefined) continue;
      this.returning[index] = own.slice(end);
      return end;
    }
  }

  /** The session goes on until its typing is saved. */
  leave(): void {
    this.isLeft = true;
    this.onChanges = () => {};
    this.flush();
  }

  /** Sets the pending typing aside, because the peer will never take it. */
  abandon(why: string): void {
    const mayBeSaved = this.replica.unanswered !== undefined;
    this.answer = undefined;
    this.show(this.replica.giveUp(mayBeSaved), null, mayBeSaved ? "unknown" : { refused: why });
    this.flush();
  }

  private connect(): void {
    const socket = (this.socket = this.owner.openSocket());
    this.address = this.identity ?? this.doc;
    socket.onopen = () => {
      if (!this.mayGoOn()) return;
      this.pinging = setInterval(() => this.ping(), PING_MS);
      this.askAgain();
    };
    socket.onmessage = (event) => {
      if (!this.mayGoOn()) return;
      this.isPingAnswered = true;
      this.handle(JSON.parse(event.data));
      this.flush();
    };
    socket.onclose = () => this.reconnect(RECONNECT_MS);
  }

  /** Closes the socket, unless the pending typing is this tab's alone. */
  private mayGoOn(): boolean {
    const claim = this.owner.heed();
    if (claim === "theirs") this.end();
    if (claim === "shared") this.listShared();
    return claim === "ours";
  }

  /** The other tab uses the same ids, so no answer from the peer could say whose edit it meant. */
  private listShared(): void {
    this.answer = undefined;
    this.reconnect(0);
    this.listed.push(...this.replica.hunks());
    this.beforeTheCursor.push(...this.replica.hunksUpTo(this.cursor()));
    this.returning = this.beforeTheCursor.map(({ text }) => text);
    const theirs = this.owner.sentElsewhere?.() ?? this.theirs;
    const typed = theirs && insertedBy(theirs.request.patches);
    // What the user has taken back here is not sent from here.
    this.theirs = typed && this.listed.some(({ text }) => text.includes(typed)) ? theirs : undefined;
    this.isGuarded.value = this.listed.length > 0;
    this.show(this.replica.giveUp(true), null, "unknown");
    this.flush();
  }

  private ping(): void {
    if (!this.isPingAnswered) this.isCalledFresh.value = false;
    this.isPingAnswered = false;
    this.send({ type: "ping" });
  }

  private end(): void {
    this.disconnect();
    this.owner.forget();
  }

  private disconnect(): void {
    this.isLive = false;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    clearTimeout(this.retry);
    clearInterval(this.pinging);
  }

  private reconnect(delayMs: number): void {
    this.disconnect();
    this.isCalledFresh.value = false;
    this.isWaiting.value = this.isLeft;
    this.retry = setTimeout(() => this.connect(), delayMs);
  }

  /** A retry settles an edit for good, even one that is still on its way. Once its id may be forgotten, it could double it. */
  private askAgain(): void {
    const sent = this.replica.unanswered;
    this.isRetry = true;
    if (this.theirs && this.isRemembered(this.theirs.at)) this.send({ type: "edit", ...this.theirs.request });
    if (!sent || this.answer) this.watch();
    else if (this.isRemembered(sent.at)) this.send({ type: "edit", ...sent.request });
    else this.send({ type: "recall", id: sent.request.id });
  }

  private isRemembered(moment: number): boolean {
    return Math.abs(this.owner.now() - moment) < ID_MEMORY_MS;
  }

  private watch(): void {
    this.isLive = false;
    // A crash of the browser can bring back a draft that was saved since. The answer comes before the text.
    if (this.replica.idAfterDraft) this.send({ type: "recall", ...this.replica.idAfterDraft });
    // Typing must get to the disk even while an old one catches up. Without any, the text that is here may be the newer.
    const even_if_old = this.takesOldText.peek() || !this.replica.isSaved || undefined;
    this.send({ type: "watch", open: true, runs: true, expects: this.replica.expected(), even_if_old });
  }

  private takeAnswer(answer: Answer): void {
    this.answer = answer;
    this.watch();
  }

  private handle(message: LiveMessage): void {
    const { replica } = this;
    switch (message.type) {
      case "text":
        this.identity = message.identity;
        this.name.value = message.name;
        this.takeText(message);
        this.hasText.value = true;
        this.isWaiting.value = false;
        if (replica.isSaved) this.refusal.value = undefined;
        break;
      case "change":
        if (this.isLive && !replica.canReceive(message)) {
          this.isLive = false;
          // Otherwise an answer is on its way, and the text is asked for then.
          if (!replica.unanswered) this.watch();
        }
        if (!this.isLive) break;
        if (message.id === replica.unanswered?.request.id) this.owner.noteSaved();
        this.show(replica.receive(message), message.author, "no-place");
        break;
      case "saved":
        this.refusal.value = undefined;
        if (message.id !== replica.unanswered?.request.id) break;
        this.owner.noteSaved();
        // A new edit's change comes first. Without one, its id was used before, by the tab whose draft this was.
        if (this.isLive) this.show(replica.giveUp(true), null, "unknown");
        else this.takeAnswer({ savedAs: message.ids });
        break;
      case "state":
        this.name.value = message.name ?? this.name.peek();
        this.isTrashed.value = message.name === null;
        // Unless the peer is confirmed, its neighbour may be just as stale.
        this.isCalledFresh.value = message.fresh && message.confirmed;
        break;
      case "error":
        if (this.theirs && message.id === this.theirs.request.id) break;
        if (replica.idAfterDraft && message.id === replica.idAfterDraft.id) {
          // A draft of the first release names no run, so the peer's doubt need not be of its time.
          const isVague = message.code === "no-such-edit" && !replica.idAfterDraft.run;
          if (message.maybe_saved_before && isVague) this.mayLackIds = true;
          else if (message.maybe_saved_before) this.answer = "forgotten";
          if (message.maybe_saved_before || message.code === "no-such-edit") break;
        }
        if (message.maybe_saved_before && (this.isRetry || replica.hasInheritedIds))
          return this.takeAnswer("forgotten");
        if (message.code === "base-too-old") return this.takeAnswer("rejected");
        if (message.code === "no-such-edit") return this.takeAnswer("forgotten");
        this.refusal.value = message;
        this.isRevoked.value ||= message.code === "revoked";
        // After the peer's own trouble the edit may yet be on disk, so it must go again exactly as it was.
        if (message.status < 500) {
          this.show(replica.giveUp(), null, { refused: message.detail });
          this.answer = undefined;
        }
        this.reconnect(2 * RECONNECT_MS);
        break;
    }
  }

  private takeText(text: Watched): void {
    const { replica } = this;
    const { sharedSince } = replica;
    let { answer } = this;
    if (typeof answer === "object") {
      // A tab that had only some of this typing may have used the id first.
      if (replica.isAnothers(text, answer.savedAs)) this.show(replica.giveUp(true), null, "unknown");
    } else if (sharedSince !== undefined && (this.mayLackIds || !this.isRemembered(sharedSince))) {
      // If another tab did send it, the peer would no longer notice the id. A draft that says that it was never sent
      // is believed, unless the text speaks against it.
      if (replica.unanswered || !areUntouched(Copy.of(text), replica.hunks())) answer = "forgotten";
    }
    this.show(replica.reset(text, answer, this.beforeTheCursor), null, answer === "forgotten" ? "unknown" : "no-place");
    [this.isLive, this.answer, this.listed, this.beforeTheCursor] = [true, undefined, [], []];
    this.theirs = undefined;
    this.isGuarded.value = false;
  }

  private show({ changes, unplaced }: Effect, author: string | null, reason: Reason): void {
    if (unplaced.length > 0) this.owner.setAside(unplaced, reason);
    this.onChanges(changes, author);
  }

  /** Stores the pending typing, and sends what can be sent. */
  flush(): void {
    if (!this.mayGoOn()) return;
    const edit = this.isLive ? this.replica.next(this.owner.now()) : undefined;
    this.owner.keep();
    this.isRetry &&= !edit;
    if (edit) this.send({ type: "edit", ...edit });
    this.isSaved.value = this.replica.isSaved;
    if (this.isLeft && this.isSaved.peek()) this.end();
  }

  private send(message: object): void {
    this.socket.send(JSON.stringify({ doc: this.address, ...message }));
  }
}
