// A document's earlier versions: who changed what, and the ways to bring it back.

import { useComputed } from "@preact/signals";
import { useState } from "preact/hooks";
import { count, names, number, splitName, utcToTheSecond } from "../format";
import { Empty } from "../parts/empty";
import { useLoaded, useTitle } from "../parts/hooks";
import { ask, docPath, freshId } from "../peer/api";
import { mayWrite, status } from "../peer/status";
import type { Changes, Document, EarlierVersion } from "../peer/types";
import { docLink, historyLink, replaceRoute, route } from "../route";
import { EraseDialog, RestoreDialog } from "./dialogs";
import { Difference } from "./difference";
import "./history.css";

const FIRST_VERSIONS = 50;

export function HistoryPage({ name }: { name: string }) {
  const [limit, setLimit] = useState(FIRST_VERSIONS);
  const [round, setRound] = useState(0);
  const [isErasing, setErasing] = useState(false);
  const isOperator = useComputed(() => status.value!.operator).value;
  // By its identity from then on, so that a rename cannot have a restore reach another document.
  const { value: doc, error } = useLoaded(() => ask<Document>("GET", docPath(name)), name);
  const title = doc?.name ?? name.split("\x1f")[0];
  const path = doc && docPath(doc.identity);
  const list = useLoaded(
    async () => (path ? ask<EarlierVersion[]>("GET", `${path}/versions?limit=${limit + 1}`) : undefined),
    `${path} ${limit} ${round}`,
  );
  useTitle(`History of ${splitName(title).file}`);
  if (!path || !list.value) {
    const why = error ?? list.error;
    return why ? <Empty title="This history cannot be opened">{why}</Empty> : null;
  }
  const { query } = route.value;
  const versions = list.value;
  const seen = query.get("seen");
  const chosen = seen === null ? (versions.find(({ id }) => id === query.get("version")) ?? versions[0]) : undefined;
  function onChanged() {
    setRound(round + 1);
  }
  return (
    <div class="page history">
      <div class="heading">
        <h1>
          History of <a href={docLink(doc.name ?? doc.identity)}>{title}</a>
        </h1>
        {isOperator && (
          <button class="quiet" onClick={() => setErasing(true)}>
            Erase history
          </button>
        )}
      </div>
      <nav class="versions card" aria-label="Versions">
        <ol>
          {versions.slice(0, limit).map((version) => (
            <li key={version.id}>
              <a
                href={historyLink(name, { version: version.id })}
                aria-current={version === chosen ? "true" : undefined}
              >
                <b>{utcToTheSecond(version.at)}</b>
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
      <Comparison {...{ name, path, versions, chosen, round, onChanged }} />
      {isErasing && <EraseDialog name={title} path={path} onDone={onChanged} onClose={() => setErasing(false)} />}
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
  onChanged: () => void;
}

function Comparison({ name, path, versions, chosen, round, onChanged }: ComparisonProps) {
  const [isWhole, setWhole] = useState(false);
  const [restoring, setRestoring] = useState<EarlierVersion>();
  const isReadOnly = !mayWrite.value;
  const { query } = route.value;
  const at = chosen ? versions.indexOf(chosen) : -1;
  const other = versions.find(({ id }) => id === query.get("with") && id !== chosen?.id);
  const [to, from] = other && versions.indexOf(other) < at ? [other, chosen] : [chosen, other];
  const asked = new URLSearchParams(to ? { to: to.id, ...(from && { from: from.id }) } : { seen: query.get("seen")! });
  const key = `${asked}`;
  const { value, error } = useLoaded(
    async () => ({ key, ...(await ask<Changes>("GET", `${path}/changes?${key}`)) }),
    `${key} ${round}`,
  );
  function onRestored() {
    replaceRoute(historyLink(name));
    onChanged();
  }
  async function putBack(deletion: string) {
    // The new version must not take the place of the one that is being read.
    if (chosen && !query.has("version")) replaceRoute(historyLink(name, { version: chosen.id }));
    await ask("POST", `${path}/restore`, { id: freshId(), deletion });
    onChanged();
  }
  return (
    <section class="comparison card" aria-label="Changes">
      <div class="about">
        <h2>{chosen ? utcToTheSecond(chosen.at) : "Since you last looked"}</h2>
        <span class="faint">{chosen && whoMade(chosen)}</span>
        {chosen && at > 0 && !isReadOnly && (
          <button class="primary" onClick={() => setRestoring(chosen)}>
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
                      {index === 0 ? "the newest" : `${utcToTheSecond(it.at)} ${names(it.authors, 2)}`}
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
        <RestoreDialog version={restoring} path={path} onDone={onRestored} onClose={() => setRestoring(undefined)} />
      )}
    </section>
  );
}
