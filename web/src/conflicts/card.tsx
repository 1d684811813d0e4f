// One conflict: how its passage reads, how each side had it, and the ways to settle it.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { unsettle } from "../editor/steady";
import { once, useAction } from "../parts/hooks";
import type { Conflict } from "../peer/types";
import { settle } from "./list";
import "./conflicts.css";

interface Props {
  conflict: Conflict;
  isReadOnly: boolean;
  /** In a list of cards. */
  rowsAbove?: number;
  /** Its heading. */
  children: ComponentChildren;
}

export function ConflictCard({ conflict, isReadOnly, rowsAbove, children }: Props) {
  const action = useAction();
  const [isEditing, setEditing] = useState(false);
  const choose = (text?: string) => action.run(() => settle(conflict, text));
  const button = (label: string, name: string, onClick: () => unknown, kind = "") => (
    <button class={kind} hidden={isReadOnly} aria-label={name} aria-disabled={action.isBusy} onClick={once(onClick)}>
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
        {isEditing ? (
          <OwnWording text={conflict.text} onSave={choose} onCancel={() => setEditing(false)} />
        ) : (
          <Wording of="It now reads" text={conflict.text} context={conflict.context}>
            {button("Keep", "Keep it as it reads", () => choose(), "quiet")}
            {button("Edit", "Edit the passage", () => setEditing(true), "quiet")}
          </Wording>
        )}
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

function OwnWording({
  text,
  onSave,
  onCancel,
}: {
  text: string;
  onSave: (text: string) => void;
  onCancel: () => void;
}) {
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => box.current!.focus(), []);
  // A text area makes every line end a plain one.
  const save = () => onSave(box.current!.value.replaceAll("\n", text.includes("\r\n") ? "\r\n" : "\n"));
  return (
    <div>
      <dt>It should read</dt>
      <dd>
        <textarea
          ref={box}
          aria-label="How it should read"
          rows={Math.min(6, text.split("\n").length + 1)}
          defaultValue={text}
        />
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
