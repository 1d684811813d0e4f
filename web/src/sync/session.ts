// Keeps a replica in step with the peer over a WebSocket, through any number of restarts.
//
// After any gap it first gets an answer to the edit that has none, and only then asks for the text. So the replica
// always knows whether that text includes its edit.

import type { ChangeSet } from "@codemirror/state";
import { signal } from "@preact/signals";
import type { LiveMessage } from "../peer/types";
import type { Typing } from "./hunks";
import type { Answer, Effect, Replica } from "./replica";
import type { Reason } from "./unsaved";

const RECONNECT_MS = 500;

/** How long the peer can be trusted to know an edit's id, with an hour to spare. */
export const ID_MEMORY_MS = 23 * 3600 * 1000;

/** What a session needs of its tab. */
export interface Owner {
  openSocket(): WebSocket;
  now(): number;
  noteSaved(): void;
  /** The replica's pending typing may have changed. Nothing is sent until this has returned. */
  keep(): void;
  setAside(typing: Typing[], reason: Reason): void;
  /** The session was left, and has nothing more to save. */
  forget(): void;
}

export class Session {
  readonly hasText = signal(false);
  readonly isSaved = signal(true);
  /** False if the peer says that the text may be stale, or cannot be asked. */
  readonly isFresh = signal(true);
  /** Its user has left the document, and the peer cannot take the typing just now. */
  readonly isWaiting = signal(false);
  readonly isRevoked = signal(false);
  /** The peer's last refusal, until it takes something again. */
  readonly refusal = signal<{ code: string; detail: string }>();
  /** `author` is null where the peer cannot say. */
  onChanges: (changes: ChangeSet, author: string | null) => void = () => {};

  private socket!: WebSocket;
  private retry?: ReturnType<typeof setTimeout>;
  /** The replica has had every change so far. Otherwise it waits for an answer, or for the text. */
  private isLive = false;
  private answer?: Answer;
  private isLeft = false;

  constructor(
    readonly doc: string,
    readonly replica: Replica,
    private readonly owner: Owner,
  ) {
    this.connect();
  }

  type(changes: ChangeSet): void {
    this.replica.type(changes);
    this.flush();
  }

  /** The session goes on until its typing is saved. */
  leave(): void {
    this.isLeft = true;
    this.onChanges = () => {};
    this.flush();
  }

  private connect(): void {
    const socket = (this.socket = this.owner.openSocket());
    socket.onopen = () => this.askAgain();
    socket.onmessage = (event) => {
      this.handle(JSON.parse(event.data));
      this.flush();
    };
    socket.onclose = () => {
      this.isFresh.value = false;
      this.reconnect(RECONNECT_MS);
    };
  }

  private disconnect(): void {
    this.isLive = false;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    clearTimeout(this.retry);
  }

  private reconnect(delayMs: number): void {
    this.disconnect();
    this.isWaiting.value = this.isLeft;
    this.retry = setTimeout(() => this.connect(), delayMs);
  }

  /** A retry settles an edit for good, even one that is still on its way. Once its id may be forgotten, it could double it. */
  private askAgain(): void {
    const sent = this.replica.unanswered;
    if (!sent || this.answer) this.watch();
    else if (Math.abs(this.owner.now() - sent.at) < ID_MEMORY_MS) this.send({ type: "edit", ...sent.request });
    else this.send({ type: "recall", id: sent.request.id });
  }

  private watch(): void {
    this.isLive = false;
    this.send({ type: "watch", open: true, runs: true, expects: this.replica.expected() });
  }

  private takeAnswer(answer: Answer): void {
    this.answer = answer;
    this.watch();
  }

  private handle(message: LiveMessage): void {
    const { replica } = this;
    switch (message.type) {
      case "text":
        this.show(replica.reset(message, this.answer), null, this.answer === "forgotten" ? "unknown" : "no-place");
        [this.isLive, this.answer] = [true, undefined];
        this.hasText.value = true;
        this.isWaiting.value = false;
        if (replica.isSaved) this.refusal.value = undefined;
        break;
      case "change":
        // Only pending typing can make it stop here, so an answer is on its way, and the text is asked for then.
        this.isLive &&= replica.canReceive(message);
        if (!this.isLive) break;
        if (message.id === replica.unanswered?.request.id) this.owner.noteSaved();
        this.show(replica.receive(message), message.author, "no-place");
        break;
      case "saved":
        this.refusal.value = undefined;
        if (message.id !== replica.unanswered?.request.id) break;
        this.owner.noteSaved();
        // A new edit's change comes first. Without one, its id was used before, by the tab whose draft this was.
        if (this.isLive) this.show(replica.giveUp(), null, "unknown");
        else this.takeAnswer({ savedAs: message.ids });
        break;
      case "state":
        this.isFresh.value = message.fresh;
        break;
      case "error":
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

  private show({ changes, unplaced }: Effect, author: string | null, reason: Reason): void {
    if (unplaced.length > 0) this.owner.setAside(unplaced, reason);
    this.onChanges(changes, author);
  }

  private flush(): void {
    const edit = this.isLive ? this.replica.next(this.owner.now()) : undefined;
    this.owner.keep();
    if (edit) this.send({ type: "edit", ...edit });
    this.isSaved.value = this.replica.isSaved;
    if (this.isLeft && this.isSaved.peek()) {
      this.disconnect();
      this.owner.forget();
    }
  }

  private send(message: object): void {
    this.socket.send(JSON.stringify({ doc: this.doc, ...message }));
  }
}
