// An open document's conflicts: one at a time under the editor or the preview, and all of them on paper.

import { undo } from "@codemirror/commands";
import { EditorView } from "@codemirror/view";
import { useLayoutEffect, useState } from "preact/hooks";
import { pointOut } from "../editor/pointing";
import { count, number } from "../format";
import { useShortcut } from "../parts/hooks";
import type { Conflict } from "../peer/types";
import { route } from "../route";
import type { Session } from "../sync/session";
import { ConflictCard, Refusal } from "./card";
import { useConflicts } from "./list";
import { conflictMarks, showMarks } from "./marks";
import { UnusedWordings } from "./own-wording";
import { isSettlementLast, noteSettlement } from "./undoing";

export function ConflictPanel({
  view,
  session,
  isReadOnly,
}: {
  view: EditorView;
  session: Session;
  isReadOnly: boolean;
}) {
  const conflicts = useConflicts(session.identity!, session.isTrashed.value);
  // It is held by the character before it, since others add and settle conflicts above. The number is for when it has gone.
  const linked = route.value.query.get("after");
  const [wanted, setWanted] = useState({ after: linked, number: 1 });
  const want = (number: number) => setWanted({ after: conflicts?.[number - 1]?.after ?? null, number });
  const found = conflicts?.findIndex(({ after }) => after === wanted.after) ?? -1;
  const shown = found + 1 || Math.min(wanted.number, conflicts?.length ?? 0);
  useLayoutEffect(() => void (shown > 0 && want(shown)), [conflicts]);
  useLayoutEffect(() => showMarks(view, session.replica, conflicts ?? []), [view, conflicts]);
  useLayoutEffect(() => {
    function follow({ target }: MouseEvent) {
      const mark = (target as Element).closest<HTMLElement>("[data-conflict]");
      if (mark) want(parseInt(mark.dataset.conflict!));
    }
    addEventListener("click", follow);
    return () => removeEventListener("click", follow);
  }, [conflicts]);
  // The editor hears no keys in the preview.
  useShortcut(
    "z",
    () => undo(view),
    ({ target }) => !(target as Element).matches("input, textarea") && isSettlementLast(view),
  );
  if (!conflicts) return null;
  const unused = (
    <>
      <UnusedWordings conflicts={conflicts} doc={{ name: session.name.value, identity: session.identity! }} />
      <Refusal />
    </>
  );
  if (conflicts.length === 0) return unused;

  const conflict = conflicts[shown - 1];
  function goOn(step: number) {
    const next = ((shown - 1 + step + conflicts!.length) % conflicts!.length) + 1;
    const mark = view.state.field(conflictMarks).find((mark) => mark.number === next);
    want(next);
    if (mark) view.dispatch({ effects: EditorView.scrollIntoView(mark.from, { y: "center" }) });
    document.querySelector(`.preview [data-conflict~="${next}"]`)?.scrollIntoView({ block: "center" });
  }
  /** The cursor may be anywhere, so a key that follows must not type there. */
  function returnToText() {
    const mark = view.state.field(conflictMarks).find((mark) => mark.number === shown);
    if (view.hasFocus || !mark) return;
    pointOut(view, { from: mark.to, to: mark.to });
    view.focus();
  }
  return (
    <>
      {unused}
      <aside class="conflict-panel screen-only" aria-label="Conflicts">
        <ConflictCard
          key={conflict.after}
          onDone={returnToText}
          onSettled={(text) => noteSettlement(view, conflict, text)}
          conflict={conflict}
          identity={session.identity}
          isReadOnly={isReadOnly}
        >
          <h2 aria-live="polite">
            Conflict{conflicts.length > 1 && ` ${number(shown)} of ${number(conflicts.length)}`}
          </h2>
          <span class="faint">
            <span class="why">People changed </span>
            <button class="inline" onClick={() => goOn(0)}>
              line {number(conflict.line)}
            </button>
            <span class="why"> while they were apart.</span>
          </span>
          <span class="steps" hidden={conflicts.length === 1}>
            <button class="quiet" data-repeats onClick={() => goOn(-1)}>
              Previous
            </button>
            <button class="quiet" data-repeats onClick={() => goOn(1)}>
              Next
            </button>
          </span>
        </ConflictCard>
      </aside>
      <OnPaper conflicts={conflicts} />
    </>
  );
}

function OnPaper({ conflicts }: { conflicts: Conflict[] }) {
  const quoted = (text: string) => (text.trim() ? `“${text.trim()}”` : "nothing");
  const lines = conflicts.map(({ text, sides }, index) => {
    const wordings = sides.map(({ author, had }) => `${author || "someone"} had ${quoted(had)}`);
    return `Conflict ${index + 1} reads ${quoted(text)}, but ${wordings.join(", and ")}.`;
  });
  return (
    <div class="conflicts-on-paper">
      <b>
        People changed {count(conflicts.length, "passage")} while they were apart. Check before you rely on this text.
      </b>
      <p>{lines.join("\n")}</p>
    </div>
  );
}
