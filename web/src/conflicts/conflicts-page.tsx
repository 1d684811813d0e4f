// Every conflict that nobody has settled.

import { number } from "../format";
import { Empty } from "../parts/empty";
import { useTitle } from "../parts/hooks";
import { useSome } from "../parts/some";
import { mayWrite } from "../peer/status";
import type { Conflict } from "../peer/types";
import { docLink } from "../route";
import { ConflictCard } from "./card";
import { useConflicts } from "./list";
import { UnusedWordings } from "./own-wording";

const rowsOf = (cards: Conflict[]) => cards.reduce((rows, { sides }) => rows + sides.length + 2, 0);

export function ConflictsPage() {
  const conflicts = useConflicts();
  const isReadOnly = !mayWrite.value;
  const { shown, more } = useSome(conflicts ?? [], 20);
  useTitle("Conflicts");
  if (!conflicts) return null;
  if (conflicts.length === 0)
    return (
      <>
        <UnusedWordings conflicts={conflicts} />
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
      {shown.map((conflict, index) => (
        <div class="card" key={`${conflict.doc} ${conflict.after}`}>
          <ConflictCard conflict={conflict} isReadOnly={isReadOnly} rowsAbove={rowsOf(shown.slice(0, index))}>
            <h2>
              <a href={docLink(conflict.doc) + (conflict.after ? `&after=${conflict.after}` : "")}>{conflict.doc}</a>
            </h2>
            <span class="faint">line {number(conflict.line)}</span>
          </ConflictCard>
        </div>
      ))}
      {more}
    </div>
  );
}
