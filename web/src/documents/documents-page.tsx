// Every document, by folder and by recency, under a search box.

import { useComputed } from "@preact/signals";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { FileList } from "../files/file-list";
import { useAttachments } from "../files/list";
import { ago, bytes, count, splitName } from "../format";
import { ListTools } from "../names/list-tools";
import { Dialog } from "../parts/dialog";
import { Empty } from "../parts/empty";
import { MODIFIER, useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask, docPath } from "../peer/api";
import { usePolled } from "../peer/polling";
import { isProtected, mayWrite, secondsSince, status } from "../peer/status";
import type { Attachment, Listed } from "../peer/types";
import { docLink, replaceRoute, route } from "../route";
import { NoAnswer } from "../status/no-answer";
import { FolderTree } from "./folder-tree";
import { HeldFolders } from "./held-folders";
import { useOrder } from "./order";
import { SearchResults, wordsToOpen } from "./search-results";
import "./documents.css";

export function focusSearch(preventScroll = false): void {
  const search = document.querySelector<HTMLInputElement>("#search");
  search?.focus({ preventScroll });
  search?.setSelectionRange(0, search.value.length);
  if (!search) location.hash = "/";
}

export function DocumentsPage() {
  const listings = usePolled<Listed[]>("/docs", 4000);
  const attachments = useAttachments();
  const files = useMemo(() => [...(attachments?.values() ?? [])], [attachments]);
  const [isCreating, setCreating] = useState(false);
  const words = route.value.query.get("q") ?? "";
  const folder = route.value.query.get("folder") ?? "";
  const named = words.trim() ? files.filter(({ path }) => isNamedBy(words, path)) : [];
  useTitle("Documents");
  useLayoutEffect(() => focusSearch(true), []);

  function search(words: string) {
    wordsToOpen.value = undefined;
    replaceRoute(words ? `#/?q=${encodeURIComponent(words)}` : "#/");
  }

  return (
    <div class="page documents" onKeyDown={stepThroughRows}>
      <h1 class="unseen">Documents{words.trim() ? ` with ${words}` : folder && ` in ${folder}/`}</h1>
      <div class="search-bar">
        <label class="search">
          <input
            id="search"
            type="search"
            aria-label="Search"
            placeholder={listings?.length ? `Search ${count(listings.length, "document")}` : "Search"}
            autocomplete="off"
            value={words}
            onKeyDown={openBestResult}
            onInput={(event) => search(event.currentTarget.value)}
          />
          <kbd class="wide-only">{MODIFIER} K</kbd>
        </label>
        <button class="primary" hidden={!mayWrite.value || isProtected(`${folder}/`)} onClick={() => setCreating(true)}>
          New document
        </button>
      </div>
      {words.trim() ? (
        <SearchResults words={words} hasFiles={named.length > 0} />
      ) : (
        listings && <Library listings={listings} files={files} folder={folder} />
      )}
      <FileList files={named} />
      {!words.trim() && !listings && <NoAnswer />}
      {listings && <HeldFolders />}
      {isCreating && <NewDocument folder={folder} onClose={() => setCreating(false)} />}
    </div>
  );
}

/** Letters that Unicode does not take apart, as the peer's search has them. */
const AS_TYPED: Record<string, string> = { ø: "o", ł: "l", đ: "d", ı: "i", æ: "ae", œ: "oe", ß: "ss" };

function folded(text: string): string {
  const bare = text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "");
  return bare.replace(/[øłđıæœß]/g, (letter) => AS_TYPED[letter]);
}

function isNamedBy(words: string, path: string): boolean {
  const name = folded(path);
  return folded(words)
    .split(/[\s"]+/)
    .every((word) => name.includes(word));
}

function openBestResult(event: KeyboardEvent) {
  if (event.key === "Enter" && !event.isComposing) wordsToOpen.value = (event.target as HTMLInputElement).value;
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

function Library({ listings, files, folder }: { listings: Listed[]; files: Attachment[]; folder: string }) {
  // A phone has room for the tree only when it is asked for.
  const [showsTree, setShowsTree] = useState(false);
  useLayoutEffect(() => setShowsTree(false), [folder]);
  const { compare, chooser } = useOrder();
  const holdsSome = useComputed(() => !!status.value?.folders).value;
  // The keys keep an open "Go back in time" in place when the documents come back.
  if (listings.length + files.length === 0) {
    return (
      <div>
        <div key="list">
          <ListTools key="tools" folder="" listed={listings} />
          <Empty title={holdsSome ? "No documents on this laptop" : "No documents yet"}>
            {holdsSome
              ? "The fleet may have some, in folders that are not here."
              : "Make the first one. Every member of the fleet will get a copy."}{" "}
            Deleted ones are in the <a href="#/trash">trash</a>.
          </Empty>
        </div>
      </div>
    );
  }
  const prefix = folder && `${folder}/`;
  const listed = listings.filter(({ name }) => name.startsWith(prefix)).sort(compare);
  const attached = files.filter(({ path }) => path.startsWith(prefix));
  return (
    <div class="library">
      <button class="choose-folder" aria-expanded={showsTree} onClick={() => setShowsTree(!showsTree)}>
        <span class="faint">Folder</span> {folder || "All documents"}
      </button>
      <FolderTree listings={listings} files={files} chosen={folder} />
      <div key="list">
        <ListTools key="tools" folder={folder} listed={listed} files={attached.length} />
        {listed.length + attached.length === 0 && <p class="faint">There are no documents in {prefix}</p>}
        {listed.length > 0 && chooser}
        <Some name="documents" of={listed} first={50}>
          {(shown) =>
            shown.length > 0 && (
              <ul class="rows card">
                {shown.map(({ name, live_bytes, changed, conflicts }) => (
                  <li key={name}>
                    <a class="listing" href={docLink(name)}>
                      <b>{splitName(name).file}</b>
                      <span class="faint">{splitName(name.slice(prefix.length)).folder}</span>
                      {conflicts > 0 && <small class="tag in-conflict">{count(conflicts, "conflict")}</small>}
                      <small class="wide-only">{bytes(live_bytes)}</small>
                      <small>{ago(secondsSince(changed))}</small>
                    </a>
                  </li>
                ))}
              </ul>
            )
          }
        </Some>
        <FileList files={attached} prefix={prefix} />
      </div>
    </div>
  );
}

function NewDocument({ folder, onClose }: { folder: string; onClose: () => void }) {
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => input.current!.setSelectionRange(folder.length + 1, folder.length + 1), []);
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
          ref={input}
          name="name"
          title="A name must follow the last slash."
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
