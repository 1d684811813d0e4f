// What damage to a disk has cost this laptop. It stays until its user dismisses it.

import { useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { count, utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Empty } from "../parts/empty";
import { useAction, useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask } from "../peer/api";
import { status } from "../peer/status";
import type { Loss } from "../peer/types";
import { docLink } from "../route";
import "./report.css";

export function LossesPage() {
  const lossCount = useComputed(() => status.value!.losses).value;
  const [losses, setLosses] = useState<Loss[]>();
  const action = useAction();
  useTitle("Losses");
  const load = async () => setLosses(await ask<Loss[]>("GET", "/losses"));
  useEffect(() => void action.run(load), [lossCount]);

  if (!losses) return action.error ? <Empty title="The losses cannot be read">{action.error}</Empty> : null;
  const last = losses.at(-1);
  if (!last)
    return <Empty title="Nothing is lost">If damage to a disk ever costs an edit, this page will say so.</Empty>;
  async function dismiss() {
    await ask("POST", "/losses/dismiss", { through: last!.number });
    await load();
  }
  return (
    <div class="page report">
      <div class="heading">
        <h1>What a damaged disk has cost</h1>
        <button onClick={() => action.run(dismiss)}>Dismiss</button>
      </div>
      <p class="story">Copy any text that you still need. Dismissing these reports drops it for good.</p>
      {action.error && <p class="error">{action.error}</p>}
      <Some of={grouped(losses)} first={8}>
        {(shown) => shown.map((group) => <LossCard key={group[0]!.number} group={group} />)}
      </Some>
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
      <h2>{doc === null ? "No known document" : <a href={docLink(doc)}>{doc}</a>}</h2>
      <div class="passage refused">
        <div class="about">
          <span class="tag">{kind === "edit" ? count(group.length, "edit") : "Damage"}</span>
          <span class="faint">
            Found on {utc(at)}. {detail}
          </span>
          {text && <CopyButton text={text} />}
        </div>
        {text && <blockquote class="excerpt">{text}</blockquote>}
      </div>
    </section>
  );
}
