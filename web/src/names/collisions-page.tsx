// Renames and deletions that crossed while their authors were apart, each with the ways to settle it.

import { useState } from "preact/hooks";
import { Empty } from "../parts/empty";
import { useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { docPath } from "../peer/api";
import { pollAgain, usePolled } from "../peer/polling";
import { mayWrite } from "../peer/status";
import type { Collision } from "../peer/types";
import { docLink } from "../route";
import { NoAnswer } from "../status/no-answer";
import { RenameDialog } from "./dialogs";
import { FilingButton, RestoreButton } from "./trash-page";

export function CollisionsPage() {
  const collisions = usePolled<Collision[]>("/collisions", 4000);
  useTitle("Crossed renames");
  if (!collisions) return <NoAnswer />;
  if (collisions.length === 0)
    return <Empty title="Nothing to settle">If two renames or deletions ever cross, this page will say so.</Empty>;
  return (
    <div class="page">
      <h1>Renames and deletions that crossed</h1>
      <p class="faint">Every laptop shows the same, and anyone can settle these.</p>
      <Some of={collisions} first={50}>
        {(shown) => (
          <ul class="filed card">
            {shown.map((collision) => (
              <CollisionRow key={`${collision.identity} ${collision.kind}`} {...collision} />
            ))}
          </ul>
        )}
      </Some>
    </div>
  );
}

export function CollisionRow({ name, identity, kind, others, detail }: Collision) {
  const [isRenaming, setRenaming] = useState(false);
  const path = docPath(identity);
  return (
    <li>
      <div>
        <a href={docLink(identity)}>{name}</a>
        <small>{detail}</small>
      </div>
      {kind === "edited-in-trash" ? (
        <RestoreButton identity={identity} />
      ) : (
        <>
          <button class="quiet" hidden={!mayWrite.value} onClick={() => setRenaming(true)}>
            Rename
          </button>
          {others.map((other) => (
            <FilingButton key={other} label={`Call it ${other}`} path={`${path}/rename`} to={other} />
          ))}
          <FilingButton label="Keep it so" path={`${path}/rename`} to={name} />
        </>
      )}
      {isRenaming && <RenameDialog name={name} path={path} onDone={pollAgain} onClose={() => setRenaming(false)} />}
    </li>
  );
}
