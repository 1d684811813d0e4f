// Every conflict that nobody has settled.

import { useState } from "preact/hooks";
import { number } from "../format";
import { Empty } from "../parts/empty";
import { useAction, useShortcut, useTitle } from "../parts/hooks";
import { useSome } from "../parts/some";
import { isProtected, mayWrite } from "../peer/status";
import type { Conflict } from "../peer/types";
import { docLink } from "../route";
import { ConflictCard, Refusal } from "./card";
import { takeBack, useConflicts } from "./list";
import { UnusedWordings } from "./own-wording";

const rowsOf = (cards: Conflict[]) => cards.reduce((rows, { sides }) => rows + sides.length + 2, 0);

export function ConflictsPage() {
  const conflicts = useConflicts();
  const isReadOnly = !mayWrite.value;
  const { shown, more } = useSome(conflicts ?? [], 20);
  const [settled, setSettled] = useState<Conflict[]>([]);
  useTitle("Conflicts");
  if (!conflicts) return null;
  const last = settled.at(-1);
  const undo = last && (
    <Undo key={last.id} conflict={last} onUndone={() => setSettled((all) => all.filter((it) => it !== last))} />
  );
  if (conflicts.length === 0)
    return (
      <>
        <UnusedWordings conflicts={conflicts} />
        <Refusal />
        {undo}
        <Empty title="No conflicts">If people change one passage while they are apart, this page will say so.</Empty>
      </>
    );
  return (
    <div class="page conflicts">
      <h1>Conflicts</h1>
      <p class="faint">
        People changed these passages while they were apart, so they may read as nobody wrote them. Settling one settles
        it for everyone.
      </p>
      <UnusedWordings conflicts={conflicts} />
      <Refusal />
      {shown.map((conflict, index) => (
        <div class="card" key={`${conflict.doc} ${conflict.after}`}>
          <ConflictCard
            conflict={conflict}
            isReadOnly={isReadOnly || isProtected(conflict.doc)}
            rowsAbove={rowsOf(shown.slice(0, index))}
            onSettled={() => setSettled((all) => [...all, conflict])}
          >
            <h2>
              <a href={docLink(conflict.doc) + (conflict.after ? `&after=${conflict.after}` : "")}>{conflict.doc}</a>
            </h2>
            <span class="faint">line {number(conflict.line)}</span>
          </ConflictCard>
        </div>
      ))}
      {more}
      {undo}
    </div>
  );
}

function Undo({ conflict, onUndone }: { conflict: Conflict; onUndone(): void }) {
  const action = useAction();
  const undo = () => action.run(() => takeBack(conflict).then(onUndone));
  useShortcut("z", undo, ({ target }) => !(target as Element).matches("input, textarea"));
  return (
    <p class="notice settled screen-only" role="status">
      Settled line {number(conflict.line)} of {conflict.doc}.{" "}
      <button class="quiet" aria-disabled={action.isBusy} onClick={undo}>
        Undo
      </button>
      {action.error && <span class="error"> Not undone: {action.error}</span>}
    </p>
  );
}
