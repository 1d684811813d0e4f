// One conflict: how its passage reads, how each side had it, and the ways to settle it.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { unsettle } from "../editor/steady";
import { useAction } from "../parts/hooks";
import type { Conflict } from "../peer/types";
import { settle } from "./list";
import { beginDraft, draftFor, endDraft, OwnWording } from "./own-wording";
import "./conflicts.css";

interface Props {
  conflict: Conflict;
  /** Of the document, under its editor. */
  identity?: string;
  isReadOnly: boolean;
  /** In a list of cards. */
  rowsAbove?: number;
  /** The box for a wording has closed, so the focus needs a new place. */
  onDone?: () => void;
  /** Its heading. */
  children: ComponentChildren;
}

export function ConflictCard({ conflict, identity, isReadOnly, rowsAbove, onDone, children }: Props) {
  const action = useAction();
  const draft = draftFor(conflict);
  const finish = () => draft && (endDraft(draft), onDone?.());
  const choose = (text?: string) => action.run(() => settle(conflict, text).then(finish));
  const button = (label: string, name: string, onClick: () => unknown, kind = "") => (
    <button class={kind} hidden={isReadOnly} aria-label={name} aria-disabled={action.isBusy} onClick={onClick}>
      {label}
    </button>
  );
  const card = useRef<HTMLElement>(null);
  // Others settle conflicts and answer them, so a button that has just come or moved is not the one that a click was meant for.
  useLayoutEffect(
    () => card.current!.querySelectorAll(".choices").forEach(unsettle),
    [conflict.id, JSON.stringify(conflict.sides), rowsAbove],
  );
  return (
    <section class="conflict" ref={card}>
      <header>{children}</header>
      <dl>
        {conflict.sides.map(({ author, text, partial }) => (
          <Wording of={`${author || "Someone"} had${partial ? ", in part" : ""}`} text={text}>
            {!partial && button("Use this", `Use this wording, ${author || "someone"}’s`, () => choose(text))}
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
      {conflict.sides.length < 2 && <small>The other wording will show once its author’s laptop is in contact.</small>}
      {action.error && (
        <p class="error" role="alert">
          {action.error}
        </p>
      )}
    </section>
  );
}

/** Only the merged one has a `context`. */
function Wording(props: { of: string; text: string; context?: string[]; children: ComponentChildren }) {
  const { context } = props;
  const words = props.text.trim() ? props.text : <i class="faint">nothing</i>;
  return (
    <div class={context ? "merged" : ""}>
      <dt>{props.of}</dt>
      <dd class="wording" dir="auto">
        {context ? [context[0], <mark>{words}</mark>, context[1]] : words}
      </dd>
      <dd class="choices screen-only">{props.children}</dd>
    </div>
  );
}
