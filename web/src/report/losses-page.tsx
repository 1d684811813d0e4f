// What damage to a disk has cost this laptop. It stays until its user dismisses it.

import { useComputed } from "@preact/signals";
import { useState } from "preact/hooks";
import { count, utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Empty } from "../parts/empty";
import { useAction, useLoaded, useTitle } from "../parts/hooks";
import { useSome } from "../parts/some";
import { ask } from "../peer/api";
import { mayManage, status } from "../peer/status";
import type { Loss } from "../peer/types";
import { docLink, fileLink } from "../route";
import "./report.css";

export function LossesPage() {
  const lossCount = useComputed(() => status.value!.losses).value;
  const [dismissed, setDismissed] = useState(0);
  const [askedThrough, setAskedThrough] = useState<number>();
  const { value: losses, error } = useLoaded(() => ask<Loss[]>("GET", "/losses"), `${lossCount} ${dismissed}`);
  const { shown, more } = useSome(grouped(losses ?? []), 8, "losses");
  const action = useAction();
  useTitle("Losses");

  if (!losses) return error ? <Empty title="The losses cannot be read">{error}</Empty> : null;
  // They are in the order of their numbers, so this takes none that is not drawn.
  const through = shown.at(-1)?.at(-1)?.number;
  if (through === undefined)
    return <Empty title="Nothing is lost">If damage to a disk ever costs an edit, this page will say so.</Empty>;
  const isAsking = askedThrough === through;
  async function dismiss() {
    if (!isAsking && shown.some(([{ text }]) => text)) return setAskedThrough(through);
    await ask("POST", "/losses/dismiss", { through });
    setDismissed(dismissed + 1);
  }
  return (
    <div class="page report">
      <div class="heading">
        <h1>What has been lost</h1>
        <button hidden={!mayManage.value} onClick={() => action.run(dismiss)} onBlur={() => setAskedThrough(undefined)}>
          {isAsking ? "Dismiss, and drop the text for good" : more ? `Dismiss these ${shown.length}` : "Dismiss"}
        </button>
      </div>
      <p class="story">Copy any text that you still need. Dismissing these reports drops it for good.</p>
      {action.error && <p class="error">{action.error}</p>}
      {shown.map((group) => (
        <LossCard key={group[0]!.number} group={group} />
      ))}
      {more}
    </div>
  );
}

/** Typing makes one loss for each key. */
function grouped(losses: Loss[]): Loss[][] {
  const groups: Loss[][] = [];
  for (const loss of losses) {
    const group = groups.at(-1);
    if (loss.kind === "edit" && group?.[0]!.kind === "edit" && group[0].doc === loss.doc) group.push(loss);
    else groups.push([loss]);
  }
  return groups;
}

function LossCard({ group }: { group: Loss[] }) {
  const { at, doc, kind, text, detail } = group[0]!;
  return (
    <section class="card">
      <h2>
        {doc === null ? "No known document" : <a href={(kind === "attachment" ? fileLink : docLink)(doc)}>{doc}</a>}
      </h2>
      <div class="passage refused">
        <div class="about">
          <span class="tag">
            {kind === "edit"
              ? count(group.length, "edit")
              : kind.endsWith("doubled")
                ? "Twice"
                : kind === "emptied"
                  ? "Deleted for good"
                  : "Damage"}
          </span>
          <span class="faint">
            {kind === "attachment" ? "Added" : "Found"} on {utc(at)}. {detail}
          </span>
          {text && <CopyButton text={text} />}
        </div>
        {text && <blockquote class="excerpt">{text}</blockquote>}
      </div>
    </section>
  );
}
