// Keeps a replica in step with the peer over a WebSocket, through any number of restarts.
//
// Each connection first settles the edit that went unanswered, by sending it again, and only then asks for the text.
// So the replica always knows whether that text includes its edit.

import type { ChangeSet } from "@codemirror/state";
import { computed, signal } from "@preact/signals";
import { freshId, openSocket } from "../peer/api";
import { noteSaved } from "../peer/status";
import type { LiveMessage } from "../peer/types";
import { Replica } from "./replica";
import { Shelf } from "./shelf";

const RECONNECT_MS = 500;

const sessions = signal<Session[]>([]);

/** Sessions with typing that is not on the peer's disk. They include documents that the user has left. */
export const unsavedSessions = computed(() => sessions.value.filter((session) => !session.isSaved.value));

export class Session {
  /** Set once the text has come. */
  readonly replica = signal<Replica>();
  readonly isSaved = signal(true);
  /** False if the peer says that the text may be stale, or cannot be asked. */
  readonly isFresh = signal(true);
  /** The peer's last refusal, until it takes something again. */
  readonly refusal = signal<{ code: string; detail: string }>();
  /** `author` is null where the peer cannot say. */
  onChanges: (changes: ChangeSet, author: string | null) => void = () => {};

  private readonly id = freshId();
  private readonly shelf: Shelf;
  private socket!: WebSocket;
  private isLive = false;
  private isLeft = false;

  constructor(readonly doc: string) {
    this.shelf = new Shelf(doc, this.id);
    sessions.value = [...sessions.peek(), this];
    this.connect();
  }

  type(changes: ChangeSet): void {
    this.replica.peek()?.type(changes);
    this.flush();
  }

  /** The session goes on until its typing is saved. */
  leave(): void {
    this.isLeft = true;
    this.onChanges = () => {};
    this.flush();
  }

  private connect(): void {
    const socket = (this.socket = openSocket());
    socket.onopen = () => {
      const edit = this.replica.peek()?.unanswered;
      this.send(edit ? { type: "edit", ...edit } : { type: "watch", open: true });
    };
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
  }

  private reconnect(delayMs: number): void {
    this.disconnect();
    setTimeout(() => sessions.peek().includes(this) && this.connect(), delayMs);
  }

  private handle(message: LiveMessage): void {
    const replica = this.replica.peek();
    switch (message.type) {
      case "text":
        this.isLive = true;
        if (replica) this.onChanges(replica.reset(message), null);
        else this.replica.value = new Replica(message, this.id);
        if (!replica || replica.isSaved) this.refusal.value = undefined;
        break;
      case "change":
        if (message.id?.startsWith(this.id)) noteSaved();
        if (replica) this.onChanges(replica.receive(message), message.author);
        break;
      case "saved":
        this.refusal.value = undefined;
        if (replica?.unanswered?.id !== message.id) break;
        // No change came first: this was a retry, or the edit had nothing left to do.
        noteSaved();
        replica.markLanded();
        this.reconnect(0);
        break;
      case "state":
        this.isFresh.value = message.fresh;
        break;
      case "error":
        // After any other error the edit may yet be on disk, so it must go again exactly as it was.
        if (message.code === "base-too-old" || message.code === "out-of-range") replica?.markRejected();
        if (message.code === "too-large") replica?.takeBack();
        if (message.code !== "base-too-old") this.refusal.value = message;
        this.reconnect(message.code === "base-too-old" ? 0 : 2 * RECONNECT_MS);
        break;
    }
  }

  private flush(): void {
    const replica = this.replica.peek();
    const edit = this.isLive ? replica?.next() : undefined;
    this.shelf.keep(replica?.draft() ?? []);
    if (edit) this.send({ type: "edit", ...edit });
    this.isSaved.value = replica?.isSaved ?? true;
    if (this.isLeft && this.isSaved.peek()) {
      this.disconnect();
      this.shelf.close();
      sessions.value = sessions.peek().filter((session) => session !== this);
    }
  }

  private send(message: object): void {
    this.socket.send(JSON.stringify({ doc: this.doc, ...message }));
  }
}
