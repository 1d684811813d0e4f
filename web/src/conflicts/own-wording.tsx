// A wording that the user is typing to settle a conflict. It is kept apart from the card, which comes and goes as others
// change the passage or settle it, and as the user steps through the conflicts.

import { signal } from "@preact/signals";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { CopyButton } from "../parts/copy-button";
import type { Conflict } from "../peer/types";
import { Result, usePreview } from "./result";

interface Draft {
  /** As it was when the typing began. */
  of: Conflict;
  /** Of the document under whose editor it was begun. Its name may change. */
  identity?: string;
  text: string;
  hasBeenShown: boolean;
}

const drafts = signal<Draft[]>([]);

/** A text area makes every line end a plain one. */
const plain = (text: string) => text.replace(/\r\n?/g, "\n");
const isTyped = ({ of, text }: Draft) => text !== plain(of.text);

/** A conflict's id changes with its text. A neighbour's id is of one document, whatever that is called. */
const isFor = ({ of }: Draft, now: Conflict) =>
  of.id === now.id ||
  (["after", "before"] as const).some((side) => of[side] === now[side] && (of[side] !== null || of.doc === now.doc));

export const draftFor = (conflict: Conflict) => drafts.value.find((draft) => isFor(draft, conflict));
export const beginDraft = (of: Conflict, identity?: string) =>
  (drafts.value = [...drafts.value, { of, identity, text: plain(of.text), hasBeenShown: false }]);
export const endDraft = (ended: Draft) => (drafts.value = drafts.value.filter((draft) => draft !== ended));

addEventListener("beforeunload", (event) => drafts.peek().some(isTyped) && event.preventDefault());

export function OwnWording(props: { draft: Draft; conflict: Conflict; onSave(text: string): void; onCancel(): void }) {
  const { draft, conflict, onCancel } = props;
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => {
    box.current!.value = draft.text;
    if (!draft.hasBeenShown || document.activeElement === document.body) box.current!.focus();
    if (!draft.hasBeenShown) box.current!.select();
    draft.hasBeenShown = true;
    return () => void (isTyped(draft) || endDraft(draft));
  }, [draft]);
  const hasChanged = conflict.text !== draft.of.text;
  const [, redraw] = useState("");
  const wording = () => draft.text.replaceAll("\n", conflict.text.includes("\r\n") ? "\r\n" : "\n");
  const { parts, isCurrent } = usePreview(conflict, wording());
  const isUnseen = hasChanged && !isCurrent;
  const save = () => isUnseen || props.onSave(wording());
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
          onInput={(event) => redraw((draft.text = event.currentTarget.value))}
          onKeyDown={onKeyDown}
        />
        <Result conflict={conflict} parts={parts} />
        {hasChanged && (
          <small role="alert">The passage has changed since you began. Saving deletes all that is struck out.</small>
        )}
      </dd>
      <dd class="choices screen-only">
        <button class="primary" aria-disabled={isUnseen} onClick={save}>
          Save
        </button>
        <button class="quiet" onClick={onCancel}>
          Cancel
        </button>
      </dd>
    </div>
  );
}

/** The wordings whose conflicts are no longer among `conflicts`, which are those of `doc` or of all documents. */
export function UnusedWordings({
  conflicts,
  doc,
}: {
  conflicts: Conflict[];
  doc?: { name: string; identity: string };
}) {
  const isHere = ({ of, identity }: Draft) => !doc || (identity ? identity === doc.identity : of.doc === doc.name);
  const isUnused = (draft: Draft) => isHere(draft) && !conflicts.some((it) => isFor(draft, it));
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
            <button class="quiet" onClick={() => endDraft(draft)}>
              Discard
            </button>
          </div>
        ))}
    </>
  );
}
