// The page's sync code for other programs: one document, kept in step with a peer through any number of restarts.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";
import { effect, signal, untracked } from "@preact/signals";
import { narrowed } from "../sync/paste";
import { carryOver, inWholeCharacters } from "../sync/patches";
import { Replica } from "../sync/replica";
import { Session } from "../sync/session";
import { type Hearer, Hearers } from "./hearers";

export { type Attachment, type Files, files, Refused } from "./files";

export interface Options {
  /** Where the peer serves its API, such as `http://127.0.0.1:7700`. */
  url: string;
  /** From the file `api-token` in the peer's folder. */
  token: string;
  /** It must exist. */
  name: string;
  /** While the peer's disk is an old copy that is catching up, open its old text to write in, and do not wait. */
  evenIfOld?: boolean;
  /** Gets typing that has left the text, and will not be saved. Show it to its author. It is called in a microtask. */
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
  /** Its listener hears no more, and its edits go to `onUnsaved`. */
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
  /** Hears of every change to `text` but those of `edit` and of editors. Returns how to stop. */
  onChange(listener: Listener): () => void;
  /**
   * For an editor with a text of its own. `listener` hears of every change to `text` but those of this binding. They
   * wait while it is not `isReady`, and its own edits are carried over those that wait.
   */
  bind(listener: Listener, isReady?: () => boolean): Binding;
  /** Resolves once `isSaved`. */
  saved(): Promise<void>;
  /** The connection ends once all is saved. */
  close(): void;
}

/** Resolves with the document's text, and rejects if the peer cannot be reached or refuses. */
export function open({ url, token, name, evenIfOld = false, onUnsaved }: Options): Promise<LiveDocument> {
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
            else void isTokenRefused(url, token).then((isRefused) => isRefused && shutOut());
          }),
        );
        return socket;
      },
      now: () => Date.now(),
      heed: () => "ours",
      setAside(pieces, reason) {
        const typing = pieces.map(({ text, deleted, before, after }) => ({ text, deleted, before, after }));
        if (typeof reason === "object") handBack({ reason: "refused", detail: reason.refused, typing });
        else handBack({ reason: reason === "no-place" ? reason : "unknown", typing });
      },
      noteSaved() {},
      keep() {},
      forget() {},
    });
    session.takesOldText.value = evenIfOld;
    const shutOut = () => {
      session.abandon("the peer no longer takes this token");
      document.close();
    };
    // Later, because the session and the editors are in the middle of a change, and `onUnsaved` may edit or throw.
    const owed = signal(0);
    const handBack = (unsaved: Unsaved) => {
      owed.value++;
      queueMicrotask(() => {
        try {
          onUnsaved(unsaved);
        } finally {
          owed.value--;
        }
      });
    };
    const document = liveDocument(session, handBack, () => session.isSaved.value && owed.value === 0);
    void until(() => session.hasText.value || (session.refusal.value?.code ?? "joining") !== "joining").then(() =>
      session.hasText.peek() ? resolve(document) : fail(session.refusal.peek()!.detail),
    );
  });
}

/** A socket that fails does not say why. */
function isTokenRefused(url: string, token: string): Promise<boolean> {
  const asking = fetch(`${url.replace(/\/$/, "")}/v1/status`, { headers: { authorization: `Bearer ${token}` } });
  return asking.then(
    ({ status }) => status === 401,
    () => false,
  );
}

/** How much of the text on each side goes with typing that is handed back. */
const CONTEXT = 40;

function liveDocument(session: Session, handBack: Options["onUnsaved"], isSaved: () => boolean): LiveDocument {
  const hearers = new Hearers();
  let isClosed = false;

  function add(listener: Listener, isEditor: boolean, isReady = () => true): Hearer {
    const hearer = { listener, isEditor, isReady, text: session.replica.shown, unheard: [] };
    hearers.all.add(hearer);
    return hearer;
  }
  function type(typed: ChangeSet, by?: Hearer): void {
    const before = session.replica.shown;
    const changes = inWholeCharacters(before, typed);
    session.type(narrowed(before, changes));
    hearers.note({ changes, author: null }, (it) => it.isEditor && it !== by);
    if (by) hearers.note({ changes: repairsOf(typed.apply(before), changes), author: null }, (it) => it === by);
    hearers.tell();
  }
  session.onChanges = (changes, author) => {
    hearers.note({ changes, author }, () => true);
    hearers.tell();
  };
  return {
    get text() {
      return session.replica.shown;
    },
    get isSaved() {
      return untracked(isSaved);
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
      const hearer = add(listener, false);
      return () => hearers.all.delete(hearer);
    },
    bind(listener, isReady) {
      const editor = add(listener, true, isReady);
      return {
        edit(changes, before) {
          if (isClosed || !hearers.all.has(editor) || !before.eq(editor.text)) {
            const detail = isClosed ? "the document is closed" : "the editor's text is not the document's";
            handBack({ reason: "refused", detail, typing: typingOf(changes, before) });
            return false;
          }
          editor.text = changes.apply(before);
          type(carryOver(changes, editor.unheard), editor);
          return true;
        },
        end: () => hearers.all.delete(editor),
      };
    },
    saved: () => until(isSaved),
    close() {
      isClosed = true;
      session.leave();
    },
  };
}

/** What an editor that has `text` must do, where `whole` has put U+FFFD for half of a character. */
function repairsOf(text: Text, whole: ChangeSet): ChangeSet {
  const repairs: ChangeSpec[] = [];
  whole.iterChanges((_from, _to, from, to, insert) => {
    if (!text.slice(from, to).eq(insert)) repairs.push({ from, to, insert });
  });
  return ChangeSet.of(repairs, text.length);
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
