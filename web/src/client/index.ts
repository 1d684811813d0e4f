// The page's sync code for other programs: one document, kept in step with a peer through any number of restarts.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";
import { effect } from "@preact/signals";
import { Replica } from "../sync/replica";
import { Session } from "../sync/session";

export interface Options {
  /** Where the peer serves its API, such as `http://127.0.0.1:7700`. */
  url: string;
  /** From the file `api-token` in the peer's folder. */
  token: string;
  /** It must exist. */
  name: string;
  /** Gets typing that has left the text, and will not be saved. Show it to its author. */
  onUnsaved(unsaved: Unsaved): void;
}

export interface Unsaved {
  /** With "unknown" the peer may have saved it, and cannot say. With "no-place" the text around it is gone. */
  reason: "no-place" | "unknown" | "refused";
  /** The peer's words, if it refused. */
  detail?: string;
  /** What was typed and deleted at each place, with the text on both sides. */
  typing: { text: string; deleted: string; before: string; after: string }[];
}

/** `author` is null where the peer cannot say. */
export type Listener = (changes: ChangeSet, author: string | null) => void;

/** One editor's tie to a document. */
export interface Binding {
  /** For changes that the editor has made to `before`. If they cannot be saved they go to `onUnsaved`, and it returns false. */
  edit(changes: ChangeSet, before: Text): boolean;
  /** Its listener hears no more. */
  end(): void;
}

/** Offsets count UTF-16 units, as in JavaScript's strings. */
export interface LiveDocument {
  /** With all local edits, saved or not. */
  readonly text: Text;
  /** Whether all local edits are on the peer's disk, or have gone to `onUnsaved`. */
  readonly isSaved: boolean;
  /** False if others may have made changes that have not got here. */
  readonly isFresh: boolean;
  /** Takes effect in `text` at once, and is sent as soon as the peer can take it. */
  edit(changes: ChangeSpec): void;
  /** Hears of every change to `text` but those of `edit`. Returns how to stop. */
  onChange(listener: Listener): () => void;
  /** For an editor with a text of its own. `listener` hears of every change to `text` but those of this binding. */
  bind(listener: Listener): Binding;
  /** Resolves once `isSaved`. */
  saved(): Promise<void>;
  /** The connection ends once all is saved. */
  close(): void;
}

/** Resolves with the document's text, and rejects if the peer cannot be reached or refuses. */
export function open({ url, token, name, onUnsaved }: Options): Promise<LiveDocument> {
  return new Promise((resolve, reject) => {
    const fail = (why: string) => {
      session.leave();
      reject(new Error(why));
    };
    const session: Session = new Session(name, new Replica(), {
      openSocket() {
        const socket = new WebSocket(`${url.replace(/^http/, "ws").replace(/\/$/, "")}/v1/live`, [
          "driftline",
          `bearer.${token}`,
        ]);
        // Node.js closes no socket that has failed to connect. Where one does close, the session has let go of it by then.
        socket.addEventListener("error", () =>
          setTimeout(() => {
            socket.onclose?.(new Event("close") as CloseEvent);
            if (!session.hasText.peek()) fail(`no peer at ${url} takes this token`);
          }),
        );
        return socket;
      },
      now: () => Date.now(),
      heed: () => "ours",
      setAside(pieces, reason) {
        const typing = pieces.map(({ text, deleted, before, after }) => ({ text, deleted, before, after }));
        if (typeof reason === "object") onUnsaved({ reason: "refused", detail: reason.refused, typing });
        else onUnsaved({ reason: reason === "no-place" ? reason : "unknown", typing });
      },
      noteSaved() {},
      keep() {},
      forget() {},
    });
    const document = liveDocument(session, onUnsaved);
    void until(() => session.hasText.value || (session.refusal.value?.code ?? "joining") !== "joining").then(() =>
      session.hasText.peek() ? resolve(document) : fail(session.refusal.peek()!.detail),
    );
  });
}

/** How much of the text on each side goes with typing that is handed back. */
const CONTEXT = 40;

function liveDocument(session: Session, onUnsaved: Options["onUnsaved"]): LiveDocument {
  const [listeners, editors] = [new Set<Listener>(), new Set<Listener>()];
  const untold: (() => void)[] = [];
  let isClosed = false;

  /** A listener may edit, and the others must still hear of the two changes in order. */
  function tell(hearers: Listener[], changes: ChangeSet, author: string | null): void {
    if (changes.empty) return;
    const isTelling = untold.length > 0;
    for (const hear of hearers) untold.push(() => (editors.has(hear) || listeners.has(hear)) && hear(changes, author));
    for (; !isTelling && untold.length > 0; untold.shift()) {
      try {
        untold[0]();
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
  function type(changes: ChangeSet, by?: Listener): void {
    session.type(changes);
    const others = [...editors].filter((it) => it !== by);
    tell(others, changes, null);
  }
  session.onChanges = (changes, author) => tell([...editors, ...listeners], changes, author);
  return {
    get text() {
      return session.replica.shown;
    },
    get isSaved() {
      return session.isSaved.peek();
    },
    get isFresh() {
      return session.isFresh.peek();
    },
    edit(changes) {
      if (isClosed) throw new Error("the document is closed");
      // A carriage return is a character like any other.
      type(ChangeSet.of(changes, session.replica.shown.length, "\n"));
    },
    onChange(listener) {
      listeners.add(listener);
      return () => listeners.delete(listener);
    },
    bind(listener) {
      editors.add(listener);
      return {
        edit(changes, before) {
          const isInStep = before.length === session.replica.shown.length;
          const detail = isClosed ? "the document is closed" : "the editor's text is not the document's";
          if (isClosed || !isInStep) onUnsaved({ reason: "refused", detail, typing: typingOf(changes, before) });
          else type(changes, listener);
          return isInStep && !isClosed;
        },
        end: () => editors.delete(listener),
      };
    },
    saved: () => until(() => session.isSaved.value),
    close() {
      isClosed = true;
      session.leave();
    },
  };
}

function typingOf(changes: ChangeSet, text: Text): Unsaved["typing"] {
  const typing: Unsaved["typing"] = [];
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const [before, after] = [text.sliceString(Math.max(0, from - CONTEXT), from), text.sliceString(to, to + CONTEXT)];
    typing.push({ text: inserted.toString(), deleted: text.sliceString(from, to), before, after });
  });
  return typing;
}

function until(condition: () => boolean): Promise<void> {
  let stop = () => {};
  return new Promise<void>((resolve) => (stop = effect(() => void (condition() && resolve())))).then(() => stop());
}
