// One conflict: how its passage reads, how each side had it, and the ways to settle it.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { unsettle } from "../editor/steady";
import { useAction } from "../parts/hooks";
import { Problem } from "../peer/api";
import type { Conflict } from "../peer/types";
import { refusal, settle } from "./list";
import { beginDraft, draftFor, endDraft, OwnWording } from "./own-wording";
import { Confirmation } from "./result";
import "./conflicts.css";

interface Props {
  conflict: Conflict;
  /** Of the document, under its editor. */
  identity?: string;
  isReadOnly: boolean;
  /** In a list of cards. */
  rowsAbove?: number;
  /** It is settled, or the box for a wording has closed, so the focus needs a new place. */
  onDone?: () => void;
  onSettled?: (text?: string) => void;
  /** Its heading. */
  children: ComponentChildren;
}

export function ConflictCard({ conflict, identity, isReadOnly, rowsAbove, onDone, onSettled, children }: Props) {
  const action = useAction();
  const draft = draftFor(conflict);
  const finish = () => (draft && endDraft(draft), onDone?.());
  const [picked, pick] = useState<{ of: Conflict; index: number }>();
  const side = picked && conflict.sides[picked.index];
  const chosen = side && !side.partial && side.author === picked.of.sides[picked.index].author ? side : undefined;
  // This card goes with its conflict, and the next one's would pass for a success.
  function tellIfGone(error: unknown) {
    if (!(error instanceof Problem && error.code === "no-such-conflict")) throw error;
    const passage = `Line ${conflict.line} of ${conflict.doc}`;
    refusal.value = `Your choice was not applied. ${passage} was settled or changed meanwhile. Check how it reads now.`;
  }
  const choose = (text?: string) =>
    action.run(() => settle(conflict, text).then(() => (pick(undefined), onSettled?.(text), finish()), tellIfGone));
  const button = (label: string, name: string, onClick: () => unknown, kind = "") => (
    <button class={kind} hidden={isReadOnly} aria-label={name} aria-disabled={action.isBusy} onClick={onClick}>
      {label}
    </button>
  );
  const card = useRef<HTMLElement>(null);
  // Others settle conflicts and answer them, so a button that has just come or moved is not the one that a click was meant for.
  useLayoutEffect(
    () => card.current!.querySelectorAll(".choices").forEach(unsettle),
    [conflict.id, JSON.stringify(conflict.sides), rowsAbove, !chosen],
  );
  return (
    <section class="conflict" ref={card}>
      <header>{children}</header>
      {chosen && (
        <dl>
          <Confirmation
            conflict={conflict}
            text={chosen.text}
            hasChanged={picked!.of.text !== conflict.text || picked!.of.sides[picked!.index].text !== chosen.text}
            onApply={() => choose(chosen.text)}
            onCancel={() => (pick(undefined), onDone?.())}
          />
        </dl>
      )}
      {!chosen && (
        <dl>
          {conflict.sides.map(({ author, had, partial }, index) => (
            <Wording of={`${author || "Someone"} had${partial && had.includes("…") ? ", in part" : ""}`} text={had}>
              {!partial &&
                button("Use this", `Use this wording, ${author || "someone"}’s`, () => pick({ of: conflict, index }))}
            </Wording>
          ))}
          {draft?.of.text !== conflict.text && (
            <Wording of="It now reads" text={conflict.text} context={conflict.context}>
              {button("Keep", "Keep it as it reads", () => choose(), "quiet")}
              {!draft && button("Edit", "Edit the passage", () => beginDraft(conflict, identity), "quiet")}
            </Wording>
          )}
          {draft && <OwnWording draft={draft} conflict={conflict} onSave={choose} onCancel={finish} />}
        </dl>
      )}
      {!isReadOnly && !chosen && conflict.sides.some(({ partial }) => partial) && (
        <small>A wording has no button if choosing it might delete other text. Use Edit.</small>
      )}
      {conflict.sides.length < 2 && (
        <small>
          No other wording has come. Its author’s laptop may be out of contact. If the passage reads well, Keep it.
        </small>
      )}
      {action.error && (
        <p class="error" role="alert">
          {action.error}
        </p>
      )}
    </section>
  );
}

export function Refusal() {
  if (!refusal.value) return null;
  return (
    <p class="notice waiting unused-wording screen-only" role="alert">
      {refusal.value}{" "}
      <button class="quiet" onClick={() => (refusal.value = undefined)}>
        Dismiss
      </button>
    </p>
  );
}

/** Only the merged one has a `context`. */
function Wording(props: { of: string; text: string; context?: string[]; children: ComponentChildren }) {
  const { context } = props;
  const words = props.text.trim() ? props.text : <i class="faint">nothing</i>;
  // On a narrow screen the line's start can fill the box.
  const box = useRef<HTMLElement>(null);
  useLayoutEffect(() => {
    const [mark, { top, bottom }] = [box.current!.querySelector("mark"), box.current!.getBoundingClientRect()];
    const first = mark?.getClientRects()[0];
    if (first && (first.bottom > bottom || first.top < top))
      box.current!.scrollTop += first.top - top - first.height / 4;
  }, [props.text, context?.[0]]);
  return (
    <div class={context ? "merged" : ""}>
      <dt>{props.of}</dt>
      <dd ref={box} class="wording" dir="auto" tabIndex={0}>
        {context ? [context[0], <mark>{words}</mark>, context[1]] : words}
      </dd>
      <dd class="choices screen-only">{props.children}</dd>
    </div>
  );
}
