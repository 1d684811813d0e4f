// Tells a returning user what happened, and what became of each thing that they wrote.

import { useComputed } from "@preact/signals";
import { useMemo, useState } from "preact/hooks";
import { count, names, number, utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Empty } from "../parts/empty";
import { useAction, useLoaded, useTitle } from "../parts/hooks";
import { Some, useSome } from "../parts/some";
import { ask, docPath, freshId } from "../peer/api";
import { isFinal, noteSaved, status } from "../peer/status";
import type { Fleet, Report, Status } from "../peer/types";
import { docLink } from "../route";
import { Excerpt } from "./excerpt";
import { type Passage, type Refused, type Summary, summarise } from "./passages";
import { linkTo, placedIn, readCopy } from "./places";
import { hasNewReports, markRead, reportsRead } from "./reading";
import "./report.css";

const RELOAD_SECONDS = 5;

export function ReportPage() {
  // Settling a provisional report leaves the digest as it is, so then the clock says when to look again.
  const [isProvisional, setProvisional] = useState(false);
  const digest = useComputed(() => status.value!.reports_digest).value;
  const moment = useComputed(() => Math.floor(status.value!.uptime_seconds / RELOAD_SECONDS)).value;
  const load = async () => {
    // Asked first, so that it never covers a report that has not been shown.
    const { reports_digest: digest } = await ask<Status>("GET", "/status?members=false");
    const [reports, fleet] = await Promise.all([ask<Report[]>("GET", "/reports"), ask<Fleet>("GET", "/fleet")]);
    setProvisional(reports.some(({ provisional }) => provisional));
    return { reports, fleet, digest };
  };
  const { value: known, error } = useLoaded(load, `${digest} ${isProvisional && moment}`);
  useTitle("Report");

  const read = reportsRead.value;
  const unread = useMemo(() => known?.reports.filter((report) => !read.has(report)) ?? [], [known, read]);
  const reports = unread.length > 0 ? unread : known?.reports;
  const summaries = useMemo(() => summarise(reports ?? []), [reports]);
  const byDoc = useMemo(() => Map.groupBy(reports ?? [], ({ doc }) => doc), [reports]);
  const { shown, more } = useSome(summaries, 8);
  if (!known) return error ? <Empty title="The report cannot be read">{error}</Empty> : null;
  if (summaries.length === 0) return <NoReports />;
  const revoked = [...new Set(reports!.flatMap(({ author }) => author ?? []))];
  const provisional = reports!.filter(({ provisional }) => provisional).length;
  const markShown = () => {
    const docs = new Set(shown.map(({ doc }) => doc));
    const seen = known.reports.filter((report) => docs.has(report.doc) || read.has(report));
    markRead(seen, seen.length === known.reports.length ? known.digest : undefined);
  };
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
  return (
    <div class="page report">
      <div class="heading">
        <h1>
          What became of{" "}
          {revoked.length > 0
            ? count(reports!.length, "edit")
            : `your ${reports!.length === 1 ? "edit" : count(reports!.length, "edit")}`}
        </h1>
        {(unread.length > 0 || hasNewReports.value) && <button onClick={markShown}>Mark as read</button>}
      </div>
      {reports!.some(({ author }) => !author) && <p class="story">{story(known.fleet)}</p>}
      {revoked.length > 0 && (
        <p class="story">
          An operator has revoked {names(revoked)}, and the fleet takes nothing more that was written there. This laptop
          had some of it, and may have the only copy, so it is kept below.
        </p>
      )}
      {provisional > 0 && (
        <p class="notice waiting">
          The report of {count(provisional, "edit")} is provisional. If it is corrected, the page will say so.
        </p>
      )}
      <dl class="tiles">
        {tally.map(({ tone, label, edits }) => (
          <div class={`card ${edits > 0 ? tone : ""}`}>
            <dt>{label}</dt>
            <dd>{number(edits)}</dd>
          </div>
        ))}
      </dl>
      {shown.map(({ doc }) => (
        <DocumentReport key={doc} doc={doc} reports={byDoc.get(doc)!} />
      ))}
      {more}
    </div>
  );
}

function NoReports() {
  const { carries_for } = status.value!;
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

function story({ history }: Fleet): string {
  const { key, state } = status.peek()!;
  const mine = history.filter(({ keys }) => keys.includes(key)).sort((a, b) => a.epoch - b.epoch);
  const out = mine.findLast(({ event }) => (isFinal(state) ? isFinal(event) : event === "removed" || isFinal(event)));
  if (!out && isFinal(state))
    return `This laptop was ${state}. The fleet takes nothing more from it, but your text is below.`;
  if (!out)
    return "The fleet did not have these edits, most likely because this laptop was restored from an older copy.";
  const how = `On ${utc(out.at)}, ${out.by ?? "the fleet’s policy"} ${out.event} this laptop`;
  const reason = out.reason ? ` (“${out.reason}”)` : "";
  if (isFinal(out.event)) return `${how}${reason}. The fleet takes nothing more from it, but your text is below.`;
  return `${how}${reason}, so the fleet went on without waiting for it. What you wrote meanwhile was kept here, and has been fitted into the documents as they are now.`;
}

function DocumentReport({ doc, reports }: { doc: string; reports: Report[] }) {
  const { value: read } = useLoaded(async () => ({ reports, copy: await readCopy(doc) }), reports);
  const copy = read?.copy;
  const [{ kept, moved, unchecked, placelessUnchecked, refused, placeless, alreadyGone }] = useMemo(
    () => summarise(read ? read.reports.map((report) => placedIn(read.copy, report)) : reports),
    [read ?? reports],
  );
  const passages = (list: Passage[], tone: string, label: string, why?: string) => (
    <Some of={list} first={5}>
      {(shown) =>
        shown.map((passage) => (
          <div class={`passage ${tone}`}>
            <div class="about">
              <span class="tag">{label}</span>
              {passage.isProvisional && <span class="tag">Provisional</span>}
              <span class="faint">
                {passage.edits > 0 ? count(passage.edits, "edit") : "Part of a larger edit"}
                {why}
              </span>
              {copy && <a href={linkTo(doc, copy, passage)}>Go there</a>}
            </div>
            {copy && <Excerpt text={copy.text} passage={passage} />}
          </div>
        ))
      }
    </Some>
  );
  return (
    <section class="card">
      <h2>
        <a href={docLink(doc)}>{doc}</a>
      </h2>
      <Some of={refused} first={5}>
        {(shown) => shown.map((passage) => <Refusal key={passage.ids} doc={doc} passage={passage} />)}
      </Some>
      {passages(moved, "moved", "Moved", ". The text that you wrote next to had been deleted or moved.")}
      {passages(
        unchecked,
        "moved",
        "Not checked",
        ". This laptop can no longer tell what others did to the text around it.",
      )}
      {passages(kept, "kept", "Kept its place")}
      {placelessUnchecked > 0 && (
        <p class="faint">{count(placelessUnchecked, "edit")} went in unchecked, and left no text to show.</p>
      )}
      {placeless > 0 && <p class="faint">{count(placeless, "edit")} went in, and left no text that is still there.</p>}
      {alreadyGone > 0 && <p class="faint">{count(alreadyGone, "edit")} deleted text that others had deleted too.</p>}
    </section>
  );
}

function Refusal({ doc, passage: { author, edits, text } }: { doc: string; passage: Refused }) {
  const [id] = useState(freshId);
  const [isBack, setBack] = useState(false);
  const action = useAction();
  const mayWrite = useComputed(() => !isFinal(status.value!.state)).value;
  async function putBack() {
    await ask("POST", `${docPath(doc)}/append`, { id, text: `\n${text}\n` });
    noteSaved();
    setBack(true);
  }
  return (
    <div class="passage refused">
      <div class="about">
        <span class="tag">Refused</span>
        <span class="faint">
          {edits > 0 ? count(edits, "edit") : "Part of a larger edit"}
          {author && ` by ${author}`}. {text ? "This text is not in the document." : "What you deleted is still there."}
        </span>
        {text && <CopyButton text={text} />}
        {text && mayWrite && (
          <button aria-disabled={isBack} onClick={() => isBack || action.run(putBack)}>
            {isBack ? "Added at the end" : "Add at the end"}
          </button>
        )}
      </div>
      {action.error && <p class="error">{action.error}</p>}
      {text && <blockquote class="excerpt">{text}</blockquote>}
    </div>
  );
}
