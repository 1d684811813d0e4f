// A document's earlier versions: who changed what, and the ways to bring it back.

import { useComputed } from "@preact/signals";
import { useEffect, useLayoutEffect, useMemo, useState } from "preact/hooks";
import { count, names, number, splitName } from "../format";
import { useFiling } from "../names/filing";
import { RestoreButton } from "../names/trash-page";
import { Empty } from "../parts/empty";
import { useLoaded, useTitle } from "../parts/hooks";
import { ask, docPath, freshId } from "../peer/api";
import { repeat } from "../peer/polling";
import { isProtected, mayWrite, status } from "../peer/status";
import type { Changes, Document, EarlierVersion } from "../peer/types";
import { docLink, historyLink, replaceRoute, route } from "../route";
import { EraseDialog, RestoreDialog, type Restoring, whenBegun } from "./dialogs";
import { Difference } from "./difference";
import "./history.css";

const FIRST_VERSIONS = 50;
const LIST_EVERY_MS = 4000;

/** The address is given the document's identity, so that no rename can have a reload or a click reach another one. */
export function HistoryPage({ name }: { name: string }) {
  const { value: doc, error } = useLoaded(() => ask<Document>("GET", docPath(name)), name);
  useLayoutEffect(() => {
    const { name: _, ...choices } = Object.fromEntries(route.peek().query);
    if (doc && doc.identity !== name) replaceRoute(historyLink(doc.identity, choices));
  }, [doc]);
  return doc?.identity === name ? <Versions identity={name} /> : <Unopened why={error} />;
}

function Unopened({ why }: { why?: string }) {
  return why ? <Empty title="This history cannot be opened">{why}</Empty> : null;
}

/** A version takes in later typing, and is then listed under a later id. */
function versionWith(versions: EarlierVersion[], id: string | null | undefined): EarlierVersion | undefined {
  return id ? versions.filter((it) => it.id.padStart(16, "0") >= id.padStart(16, "0")).pop() : undefined;
}

function Versions({ identity: name }: { identity: string }) {
  const [limit, setLimit] = useState(FIRST_VERSIONS);
  const [round, setRound] = useState(0);
  const [polls, setPolls] = useState(0);
  const [isErasing, setErasing] = useState(false);
  const [isErased, setErased] = useState(false);
  const isOperator = useComputed(() => status.value!.operator).value;
  const filing = useFiling(name);
  const title = filing?.name ?? "";
  const isTrashed = filing?.place === "trashed";
  const path = docPath(name);
  useEffect(() => repeat(async () => document.hidden || setPolls((it) => it + 1), LIST_EVERY_MS), []);
  const list = useLoaded(
    async () => ({ round, versions: await ask<EarlierVersion[]>("GET", `${path}/versions?limit=${limit + 1}`) }),
    `${limit} ${round} ${polls}`,
  );
  const { query } = route.value;
  const versions = list.value?.versions ?? [];
  // A colleague's new version must not take the place of the one that is being read.
  const opened = useMemo(() => versions[0]?.id, [list.value?.round]);
  const chosen = query.has("seen") ? undefined : (versionWith(versions, query.get("version") ?? opened) ?? versions[0]);
  const isBeyondTheList = chosen !== undefined && chosen === versions[limit];
  useLayoutEffect(() => void (isBeyondTheList && setLimit(limit * 4)), [isBeyondTheList, limit]);
  useTitle(title ? `History of ${splitName(title).file}` : "History");
  if (filing?.place === "deleted for good")
    return <Empty title="Deleted for good">The trash has been emptied of this document, and of its history.</Empty>;
  if (filing?.place === "deleted")
    return (
      <Empty title="Deleted">
        It is not in this laptop’s trash. A laptop that holds all folders may still have it in its own.
      </Empty>
    );
  if (!filing || !list.value) return <Unopened why={list.error} />;
  function onErased() {
    setErased(true);
    replaceRoute(historyLink(name));
    onChanged();
  }
  function onChanged() {
    setRound(round + 1);
  }
  return (
    <div class="page history">
      <div class="heading">
        <h1>
          History of <a href={docLink(name)}>{title}</a>
        </h1>
        {isTrashed && <span class="tag stale">In the trash</span>}
        {isTrashed && <RestoreButton identity={name} label="Take out of the trash" />}
        {isOperator && (
          <button class="quiet" onClick={() => setErasing(true)}>
            Erase history
          </button>
        )}
      </div>
      {isErased && (
        <p class="notice" role="status">
          The history is erased here. Every other laptop does the same when it hears of this.
        </p>
      )}
      <nav class="versions card" aria-label="Versions">
        <ol>
          {versions.slice(0, limit).map((version) => (
            <li key={version.id}>
              <a
                href={historyLink(name, { version: version.id })}
                aria-current={version === chosen ? "true" : undefined}
              >
                <b>{whenBegun(version)}</b>
                <Tally {...version} />
                <small>{whoMade(version)}</small>
              </a>
            </li>
          ))}
        </ol>
        {versions.length > limit && (
          <button class="quiet more" onClick={() => setLimit(limit * 4)}>
            Show older versions
          </button>
        )}
      </nav>
      <Comparison {...{ name, path, versions, chosen, isTrashed, onChanged }} round={list.value.round} />
      {isErasing && <EraseDialog name={title} path={path} onDone={onErased} onClose={() => setErasing(false)} />}
    </div>
  );
}

function whoMade({ authors }: EarlierVersion): string {
  return authors.length > 0 ? names(authors) : "The oldest text that this laptop has";
}

function Tally({ added, deleted }: EarlierVersion) {
  return (
    <span class="tally" title={`${count(added, "character")} typed, ${number(deleted)} deleted`}>
      {added > 0 && <span class="added">+{number(added)}</span>}{" "}
      {deleted > 0 && <span class="deleted">−{number(deleted)}</span>}
    </span>
  );
}

interface ComparisonProps {
  name: string;
  path: string;
  versions: EarlierVersion[];
  /** None for what is new since the last look. */
  chosen?: EarlierVersion;
  round: number;
  isTrashed: boolean;
  onChanged: () => void;
}

function Comparison({ name, path, versions, chosen, round, isTrashed, onChanged }: ComparisonProps) {
  const [isWhole, setWhole] = useState(false);
  const [restoring, setRestoring] = useState<Restoring>();
  const isReadOnly = !mayWrite.value || isTrashed || isProtected(name);
  const { query } = route.value;
  const at = chosen ? versions.indexOf(chosen) : -1;
  const rival = versionWith(versions, query.get("with"));
  const other = rival === chosen ? undefined : rival;
  const [to, from] = other && versions.indexOf(other) < at ? [other, chosen] : [chosen, other];
  const asked = new URLSearchParams(
    to ? { to: to.id, ...(from && { from: from.id }) } : { seen: query.get("seen") ?? "last" },
  );
  const key = `${asked}`;
  const { value, error } = useLoaded(
    async () => ({ key, ...(await ask<Changes>("GET", `${path}/changes?${key}`)) }),
    // After an erasure the oldest version is another, and what is shown may be gone.
    `${key} ${round} ${versions.at(-1)?.id}`,
  );
  function onRestored() {
    replaceRoute(historyLink(name));
    onChanged();
  }
  async function putBack(deletion: string, replacing?: string) {
    // The new version must not take the place of the one that is being read.
    if (chosen && !query.has("version")) replaceRoute(historyLink(name, { version: chosen.id }));
    await ask("POST", `${path}/restore`, { id: freshId(), deletion, replacing });
    onChanged();
  }
  return (
    <section class="comparison card" aria-label="Changes">
      <div class="about">
        <h2>{chosen ? whenBegun(chosen) : "Since you last looked"}</h2>
        <span class="faint">{chosen && whoMade(chosen)}</span>
        {chosen && at > 0 && !isReadOnly && (
          <button class="primary" onClick={() => setRestoring({ version: chosen, newest: versions[0].id })}>
            Restore this version
          </button>
        )}
        {at === 0 && <span class="tag">The newest</span>}
      </div>
      <div class="choices">
        {chosen && versions.length > 1 && (
          <label>
            Compare with{" "}
            <select
              value={other?.id ?? ""}
              onChange={({ currentTarget }) =>
                replaceRoute(historyLink(name, { version: chosen.id, with: currentTarget.value }))
              }
            >
              <option value="">the version before</option>
              {versions.map(
                (it, index) =>
                  it !== chosen && (
                    <option value={it.id}>
                      {index === 0 ? "the newest" : `${whenBegun(it)} ${names(it.authors, 2)}`}
                    </option>
                  ),
              )}
            </select>
          </label>
        )}
        <button class="quiet" aria-pressed={isWhole} onClick={() => setWhole(!isWhole)}>
          Whole text
        </button>
      </div>
      {error && (
        <p class="error" role="alert">
          {error}
        </p>
      )}
      {value?.key === key && (
        <Difference key={key} parts={value.parts} isWhole={isWhole} putBack={isReadOnly ? undefined : putBack} />
      )}
      {restoring && (
        <RestoreDialog {...restoring} path={path} onDone={onRestored} onClose={() => setRestoring(undefined)} />
      )}
    </section>
  );
}
