// Tells a returning user what happened, and what became of each thing that they wrote.

import { useComputed } from "@preact/signals";
import { useMemo, useState } from "preact/hooks";
import { count, names, number } from "../format";
import { Empty } from "../parts/empty";
import { useLoaded, useTitle } from "../parts/hooks";
import { useSome } from "../parts/some";
import { ask } from "../peer/api";
import { usePolled } from "../peer/polling";
import { areReportsOwn, status } from "../peer/status";
import type { Fleet, Reordering, Report, Status, Trashed } from "../peer/types";
import { useRemembered } from "../visit";
import { DocumentReport } from "./document-report";
import { type Summary, summarise } from "./passages";
import { hasNewReports, lastReorderingRead, markRead, reportsRead } from "./reading";
import { ReorderingCard } from "./reordering-card";
import { Seen } from "./seen";
import { stories } from "./stories";
import "./report.css";

const RELOAD_SECONDS = 5;

export function ReportPage() {
  // Settling a provisional report, or bringing its text back, leaves the digest as it is. Then the clock says when to look.
  const [mayChange, setMayChange] = useState(false);
  const digest = useComputed(() => `${status.value!.reports_digest} ${status.value!.reorderings}`).value;
  const moment = useComputed(() => Math.floor(status.value!.uptime_seconds / RELOAD_SECONDS)).value;
  const load = async () => {
    // Asked first, so that it never covers a report that has not been shown.
    const { reports_digest: digest } = await ask<Status>("GET", "/status?members=false");
    const [reports, reorderings, fleet] = await Promise.all([
      ask<Report[]>("GET", "/reports"),
      ask<Reordering[]>("GET", "/reorderings"),
      ask<Fleet>("GET", "/fleet"),
    ]);
    setMayChange(reports.some((it) => it.provisional || (it.author !== null && !it.brought_back)));
    return { reports, reorderings, fleet, digest };
  };
  const { value: known, error } = useLoaded(load, `${digest} ${mayChange && moment}`);
  const trash = usePolled<Trashed[]>("/trash", RELOAD_SECONDS * 1000) ?? [];
  useTitle("Report");

  const read = reportsRead.value;
  const unread = useMemo(() => known?.reports.filter((report) => !read.has(report)) ?? [], [known, read]);
  // The last ones stay on the page once they are marked as read. A later visit shows all that there are.
  const [justRead, setJustRead] = useRemembered<Seen | undefined>("just read", undefined);
  const reports = useMemo(
    () => (unread.length > 0 ? unread : (known?.reports.filter((report) => justRead?.has(report) ?? true) ?? [])),
    [unread, justRead],
  );
  const summaries = useMemo(() => summarise(reports), [reports]);
  const byDoc = useMemo(() => Map.groupBy(reports, ({ identity }) => identity), [reports]);
  const { shown, more } = useSome(summaries, 8, "documents");
  const newOrders = known?.reorderings.filter(({ number }) => number > lastReorderingRead.value) ?? [];
  const orders = useSome(newOrders.length > 0 ? newOrders : (known?.reorderings.toReversed() ?? []), 8, "reorderings");
  if (!known) return error ? <Empty title="The report cannot be read">{error}</Empty> : null;
  if (summaries.length + orders.shown.length === 0) return <NoReports />;
  const provisional = reports.filter(({ provisional }) => provisional).length;
  const markShown = () => {
    const docs = new Set(shown.map(({ doc }) => doc));
    const seen = known.reports.filter((report) => docs.has(report.identity) || read.has(report));
    const reordering = Math.max(lastReorderingRead.value, orders.shown.at(-1)?.number ?? 0);
    setJustRead(Seen.of(reports));
    markRead(seen, reordering, seen.length === known.reports.length ? known.digest : undefined);
  };
  const reordered = [orders.shown.map((notice) => <ReorderingCard key={notice.number} {...notice} />), orders.more];
  return (
    <div class="page report">
      <div class="heading">
        <h1>{titleFor(reports)}</h1>
        {(unread.length > 0 || hasNewReports.value || newOrders.length > 0) && (
          <button onClick={markShown}>Mark as read</button>
        )}
      </div>
      {newOrders.length > 0 && reordered}
      {stories(reports, known.fleet.history, reports.length < known.reports.length).map((story) => (
        <p class="story">{story}</p>
      ))}
      {provisional > 0 && (
        <p class="notice waiting">
          The report of {count(provisional, "edit")} is provisional. If it is corrected, the page will say so.
        </p>
      )}
      {summaries.length > 0 && <Tally summaries={summaries} />}
      {shown.map(({ doc }) => (
        <DocumentReport
          key={doc}
          reports={byDoc.get(doc)!}
          isTrashed={trash.some(({ identity }) => identity === doc)}
        />
      ))}
      {more}
      {newOrders.length === 0 && reordered}
    </div>
  );
}

function titleFor(reports: Report[]): string {
  if (reports.length === 0) return "Text that has changed its order";
  const edits = count(reports.length, "edit");
  if (!areReportsOwn.value || reports.some(({ author }) => author)) return `What became of ${edits}`;
  return `What became of your ${reports.length === 1 ? "edit" : edits}`;
}

function NoReports() {
  const { carries_for, state } = status.value!;
  if (state === "removed" || state === "rejoining") {
    return <Empty title="Nothing to report yet">This laptop’s return is not over, so reports may follow.</Empty>;
  }
  return carries_for.length > 0 ? (
    <Empty title="Keep this laptop’s documents">
      None of your own edits needs a report, but they may have the only copy of edits by {names(carries_for)}.
    </Empty>
  ) : (
    <Empty title="Nothing to report">
      If this laptop is ever removed while it is out of contact, this page will show what became of your edits.
    </Empty>
  );
}

function Tally({ summaries }: { summaries: Summary[] }) {
  const total = (edits: (summary: Summary) => number) => summaries.reduce((sum, each) => sum + edits(each), 0);
  const editsIn = (passages: { edits: number }[]) => passages.reduce((sum, { edits }) => sum + edits, 0);
  const tally = [
    { tone: "kept", label: "kept their place", edits: total((each) => editsIn(each.kept) + each.placeless) },
    { tone: "moved", label: "moved", edits: total((each) => editsIn(each.moved)) },
    { tone: "gone", label: "already deleted", edits: total((each) => each.alreadyGone) },
    { tone: "refused", label: "refused", edits: total((each) => editsIn(each.refused)) },
  ];
  const unchecked = total((each) => editsIn(each.unchecked) + each.placelessUnchecked);
  if (unchecked > 0) tally.push({ tone: "moved", label: "not checked", edits: unchecked });
  const absent = total((each) => editsIn(each.absent));
  if (absent > 0) tally.push({ tone: "refused", label: "absent since a write-off", edits: absent });
  return (
    <dl class="tiles">
      {tally.map(({ tone, label, edits }) => (
        <div class={`card ${edits > 0 ? tone : ""}`}>
          <dt>{label}</dt>
          <dd>{number(edits)}</dd>
        </div>
      ))}
    </dl>
  );
}
