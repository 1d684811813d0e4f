// A wording that the user is typing to settle a conflict. It is kept apart from the card, which comes and goes as others
// change the passage or settle it, and as the user steps through the conflicts.

import { signal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { CopyButton } from "../parts/copy-button";
import { once } from "../parts/hooks";
import type { Conflict } from "../peer/types";

interface Draft {
  /** As it was when the typing began. */
  of: Conflict;
  text: string;
}

const drafts = signal<Draft[]>([]);

/** A text area makes every line end a plain one. */
const plain = (text: string) => text.replace(/\r\n?/g, "\n");
const isTyped = ({ of, text }: Draft) => text !== plain(of.text);

/** A conflict's id changes with its text. */
const isFor = ({ of }: Draft, { id, doc, after, before }: Conflict) =>
  of.id === id || (of.doc === doc && (of.after === after || of.before === before));

export const draftFor = (conflict: Conflict) => drafts.value.find((draft) => isFor(draft, conflict));
export const beginDraft = (of: Conflict) => (drafts.value = [...drafts.value, { of, text: plain(of.text) }]);
export const endDraft = (ended: Draft) => (drafts.value = drafts.value.filter((draft) => draft !== ended));

addEventListener("beforeunload", (event) => drafts.peek().some(isTyped) && event.preventDefault());

export function OwnWording(props: { draft: Draft; conflict: Conflict; onSave(text: string): void; onCancel(): void }) {
  const { draft, conflict, onCancel } = props;
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => {
    box.current!.value = draft.text;
    if (isTyped(draft) && document.activeElement !== document.body) return;
    box.current!.focus();
    if (!isTyped(draft)) box.current!.select();
  }, [draft]);
  const hasChanged = conflict.text !== draft.of.text;
  const save = () => props.onSave(draft.text.replaceAll("\n", conflict.text.includes("\r\n") ? "\r\n" : "\n"));
  function onKeyDown(event: KeyboardEvent) {
    if (event.isComposing) return;
    if (event.key === "Escape") onCancel();
    if (event.key !== "Enter" || event.shiftKey || (draft.of.text + draft.text).includes("\n")) return;
    event.preventDefault();
    if (!hasChanged && !event.repeat) save();
  }
  return (
    <div>
      <dt>It should read</dt>
      <dd>
        <textarea
          ref={box}
          aria-label="How it should read"
          rows={Math.min(6, draft.of.text.split("\n").length + 1)}
          onInput={(event) => (draft.text = event.currentTarget.value)}
          onKeyDown={onKeyDown}
        />
        {hasChanged && <small role="alert">The passage has changed since you began. Saving replaces all of it.</small>}
      </dd>
      <dd class="choices screen-only">
        <button class="primary" onClick={once(save)}>
          Save
        </button>
        <button class="quiet" onClick={once(onCancel)}>
          Cancel
        </button>
      </dd>
    </div>
  );
}

/** The wordings whose conflicts are no longer among `conflicts`, which are those of `doc` or of all documents. */
export function UnusedWordings({ conflicts, doc }: { conflicts: Conflict[]; doc?: string }) {
  const isUnused = (draft: Draft) =>
    (doc ?? draft.of.doc) === draft.of.doc && !conflicts.some((it) => isFor(draft, it));
  return (
    <>
      {drafts.value
        .filter((draft) => isTyped(draft) && isUnused(draft))
        .map((draft) => (
          <div class="notice waiting unused-wording screen-only" role="alert">
            <p>
              <b>Your wording was not saved.</b> The conflict at line {draft.of.line} of {draft.of.doc} was settled or
              changed meanwhile.
            </p>
            <q dir="auto">{draft.text}</q>
            <CopyButton text={draft.text} />
            <button class="quiet" onClick={once(() => endDraft(draft))}>
              Discard
            </button>
          </div>
        ))}
    </>
  );
}
