// One list of all that waits for a person: losses, conflicts, crossed renames and reports. Each row leads to its page.

import { computed } from "@preact/signals";
import { useConflicts } from "../conflicts/list";
import { useAttachments } from "../files/list";
import { count } from "../format";
import { CollisionRow } from "../names/collisions-page";
import { useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { usePolled } from "../peer/polling";
import { status } from "../peer/status";
import type { Collision } from "../peer/types";
import { hasNewReports, lastReorderingRead } from "../report/reading";
import { docLink, fileLink } from "../route";

const hasNewOrder = computed(() => (status.value?.reorderings ?? 0) > lastReorderingRead.value);

/** Losses, and new reports, each count as one. */
export const attentionCount = computed(() => {
  const { conflicts = 0, collisions = 0, losses = 0, files } = status.value ?? {};
  return (
    conflicts +
    collisions +
    (files?.rivals ?? 0) +
    Number(losses > 0) +
    Number(hasNewReports.value || hasNewOrder.value)
  );
});

export function AttentionPage() {
  const { losses, reports, reorderings } = status.value!;
  const conflicts = useConflicts() ?? [];
  const collisions = usePolled<Collision[]>("/collisions", 2000) ?? [];
  const rivals = [...(useAttachments()?.values() ?? [])].filter((it) => it.rival_of);
  const hasNews = hasNewReports.value || hasNewOrder.value;
  useTitle("Needs attention");
  const rows = [
    losses > 0 && (
      <Row link="#/losses" title="See what was lost">
        Something on this laptop has been lost, or may stand twice. Copy what you still need.
      </Row>
    ),
    hasNews && (
      <Row link="#/report" title="Read the new report">
        {hasNewReports.value
          ? "It says what became of edits made out of the fleet."
          : "Some text has changed its order."}
      </Row>
    ),
    ...Array.from(
      Map.groupBy(conflicts, ({ doc }) => doc),
      ([doc, own]) => (
        <Row key={doc} link={docLink(doc) + (own[0]!.after ? `&after=${own[0]!.after}` : "")} title={doc}>
          {`${count(own.length, "conflict")}: people changed the same passage while they were apart.`}
        </Row>
      ),
    ),
    ...collisions.map((it) => <CollisionRow key={`${it.identity} ${it.kind}`} {...it} />),
    ...rivals.map(({ path, rival_of }) => (
      <Row key={path} link={fileLink(rival_of!)} title={rival_of!}>
        People put two files under this name while they were apart.
      </Row>
    )),
  ].filter(Boolean);
  return (
    <div class="page attention">
      <h1>Needs attention</h1>
      {rows.length > 0 && (
        <Some of={rows} first={50}>
          {(shown) => <ul class="filed card">{shown}</ul>}
        </Some>
      )}
      {attentionCount.value === 0 && <p class="faint">Nothing does.</p>}
      {conflicts.length > 0 && <a href="#/conflicts">Settle all the conflicts on one page</a>}
      {!hasNews && reports + reorderings > 0 && <a href="#/report">Reports that you have read</a>}
    </div>
  );
}

function Row({ link, title, children }: { link: string; title: string; children: string }) {
  return (
    <li>
      <div>
        <a href={link}>{title}</a>
        <small>{children}</small>
      </div>
    </li>
  );
}
