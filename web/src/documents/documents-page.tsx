// Every document, by folder and by recency, under a search box.

import { useLayoutEffect, useState } from "preact/hooks";
import { ago, bytes, count, splitName } from "../format";
import { Dialog } from "../parts/dialog";
import { Empty } from "../parts/empty";
import { MODIFIER, useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask, docPath } from "../peer/api";
import { usePolled } from "../peer/polling";
import { secondsSince, status } from "../peer/status";
import type { Listed } from "../peer/types";
import { docLink, replaceRoute, route } from "../route";
import { FolderTree } from "./folder-tree";
import { SearchResults } from "./search-results";
import "./documents.css";

export function focusSearch(): void {
  const search = document.querySelector<HTMLInputElement>("#search");
  search?.select();
  search?.focus();
  if (!search) location.hash = "/";
}

export function DocumentsPage() {
  const listings = usePolled<Listed[]>("/docs", 4000);
  const [isCreating, setCreating] = useState(false);
  const words = route.value.query.get("q") ?? "";
  const folder = route.value.query.get("folder") ?? "";
  useTitle("Documents");
  useLayoutEffect(focusSearch, []);

  function search(words: string) {
    replaceRoute(words ? `#/?q=${encodeURIComponent(words)}` : "#/");
  }

  return (
    <div class="page documents" onKeyDown={stepThroughRows}>
      <h1 class="unseen">Documents</h1>
      <div class="search-bar">
        <label class="search">
          <input
            id="search"
            type="search"
            aria-label="Search"
            placeholder={listings ? `Search ${count(listings.length, "document")}` : "Search"}
            autocomplete="off"
            value={words}
            onKeyDown={openBestResult}
            onInput={(event) => search(event.currentTarget.value)}
          />
          <kbd class="wide-only">{MODIFIER} K</kbd>
        </label>
        <button class="primary" onClick={() => setCreating(true)}>
          New document
        </button>
      </div>
      {words.trim() ? <SearchResults words={words} /> : listings && <Library listings={listings} folder={folder} />}
      {!words.trim() && !listings && status.value?.confirmed === false && (
        <Empty title="Catching up">The documents will come by themselves.</Empty>
      )}
      {isCreating && <NewDocument folder={folder} onClose={() => setCreating(false)} />}
    </div>
  );
}

/** Enter does nothing while the results are still those of earlier words. */
function openBestResult(event: KeyboardEvent) {
  const results = document.querySelector<HTMLElement>("[data-words]");
  const isCurrent = results?.dataset.words === (event.target as HTMLInputElement).value;
  if (event.key === "Enter" && !event.isComposing && isCurrent) results.querySelector("a")!.click();
}

/** The arrow keys lead from the search box down the list, and back. */
function stepThroughRows(event: KeyboardEvent) {
  const step = event.key === "ArrowDown" ? 1 : event.key === "ArrowUp" ? -1 : 0;
  const stops = step === 0 ? [] : [...document.querySelectorAll<HTMLElement>("#search, .rows a")];
  const here = stops.indexOf(event.target as HTMLElement);
  if (here < 0) return;
  event.preventDefault();
  stops[here + step]?.focus();
}

function Library({ listings, folder }: { listings: Listed[]; folder: string }) {
  // A phone has room for the tree only when it is asked for.
  const [showsTree, setShowsTree] = useState(false);
  useLayoutEffect(() => setShowsTree(false), [folder]);
  if (listings.length === 0) {
    return <Empty title="No documents yet">Make the first one. Every member of the fleet will get a copy.</Empty>;
  }
  const prefix = folder && `${folder}/`;
  const listed = listings.filter(({ name }) => name.startsWith(prefix)).sort((a, b) => b.changed - a.changed);
  return (
    <div class="library">
      <button class="choose-folder" aria-expanded={showsTree} onClick={() => setShowsTree(!showsTree)}>
        <span class="faint">Folder</span> {folder || "All documents"}
      </button>
      <FolderTree listings={listings} chosen={folder} />
      <div>
        {listed.length === 0 && <p class="faint">There are no documents in {prefix}</p>}
        <Some key={folder} of={listed} first={50}>
          {(shown) =>
            shown.length > 0 && (
              <ul class="rows card">
                {shown.map(({ name, live_bytes, changed }) => (
                  <li key={name}>
                    <a class="listing" href={docLink(name)}>
                      <b>{splitName(name).file}</b>
                      <span class="faint">{splitName(name.slice(prefix.length)).folder}</span>
                      <small class="wide-only">{bytes(live_bytes)}</small>
                      <small>{ago(secondsSince(changed))}</small>
                    </a>
                  </li>
                ))}
              </ul>
            )
          }
        </Some>
      </div>
    </div>
  );
}

function NewDocument({ folder, onClose }: { folder: string; onClose: () => void }) {
  async function run(form: FormData) {
    const name = String(form.get("name")).trim();
    await ask("PUT", docPath(name));
    location.hash = docLink(name);
  }
  return (
    <Dialog title="New document" submit={{ label: "Create", busyLabel: "Creating…", run }} onClose={onClose}>
      <label>
        Name
        <input
          name="name"
          required
          pattern=".*[^\/\s]\s*"
          autocomplete="off"
          placeholder="logs/sea-ice.md"
          defaultValue={folder ? `${folder}/` : ""}
        />
      </label>
      <p class="faint">A slash puts it in a folder. If someone else uses the same name, you will share one document.</p>
    </Dialog>
  );
}
