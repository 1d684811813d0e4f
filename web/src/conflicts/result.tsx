// How a passage will read once it is settled, with all that goes struck out.

import { useLayoutEffect, useRef } from "preact/hooks";
import { unsettle } from "../editor/steady";
import { useLoaded } from "../parts/hooks";
import { ask } from "../peer/api";

import type { Conflict, Rewording } from "../peer/types";

/** Of a longer stretch that stays, only the ends are shown, so that all that goes is in view. */
const LONGEST_KEPT = 240;

/** The last preview that has come. It `isCurrent` if it is of this `text`, and of the passage as it now reads. */
export function usePreview({ id }: Conflict, text: string) {
  const key = `${id} ${text}`;
  const load = async () => ({ key, parts: await ask<Rewording[]>("POST", `/conflicts/${id}/preview`, { text }) });
  const { value, error } = useLoaded(load, key);
  return { parts: value?.parts ?? [], isCurrent: value?.key === key, error };
}

export function Result({ conflict, parts }: { conflict: Conflict; parts: Rewording[] }) {
  return (
    <p class="wording result" dir="auto">
      <span class="faint">{conflict.context[0]}</span>
      {parts.map(({ kept, deleted, inserted }) => [
        shortened([...kept]),
        deleted && <del>{deleted}</del>,
        inserted && <ins>{inserted}</ins>,
      ])}
      <span class="faint">{conflict.context[1]}</span>
    </p>
  );
}

function shortened(kept: string[]) {
  if (kept.length <= LONGEST_KEPT) return kept.join("");
  const [head, tail] = [kept.slice(0, LONGEST_KEPT / 3), kept.slice(-LONGEST_KEPT / 3)];
  return [head.join(""), <i class="faint"> … the rest stays … </i>, tail.join("")];
}

/** Asks before a side is chosen. */
export function Confirmation(props: {
  conflict: Conflict;
  text: string;
  hasChanged: boolean;
  onApply(): void;
  onCancel(): void;
}) {
  const { conflict, text, hasChanged, onApply, onCancel } = props;
  const { parts, isCurrent, error } = usePreview(conflict, text);
  const row = useRef<HTMLDivElement>(null);
  // Neither a second click nor a key that was meant for an earlier result may apply this one.
  useLayoutEffect(() => {
    unsettle(row.current!.querySelector(".choices")!);
    const focused = document.activeElement;
    if (focused === document.body || focused?.closest(".conflict")?.contains(row.current)) row.current!.focus();
  }, [conflict.id, text]);
  return (
    <div class="confirmation" ref={row} tabIndex={-1} onKeyDown={({ key }) => key === "Escape" && onCancel()}>
      <dt>It will read</dt>
      <dd>
        <Result conflict={conflict} parts={parts} />
        {error && <small class="error">{error}</small>}
        {hasChanged && <small role="alert">The passage has changed since you chose. Check the result again.</small>}
      </dd>
      <dd class="choices screen-only">
        <button class="primary" aria-disabled={!isCurrent} onClick={() => isCurrent && onApply()}>
          Apply
        </button>
        <button class="quiet" onClick={onCancel}>
          Cancel
        </button>
      </dd>
    </div>
  );
}
