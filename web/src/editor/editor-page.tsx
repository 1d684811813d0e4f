import type { EditorView } from "@codemirror/view";
import { effect, untracked, useComputed } from "@preact/signals";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { ConflictPanel } from "../conflicts/panel";
import { ChooseFoldersButton } from "../documents/held-folders";
import { failure } from "../failure";
import { ChooseFiles } from "../files/adding";
import { attach } from "../files/attaching";
import { number, splitName } from "../format";
import { Unseen } from "../history/unseen";
import { useFiling } from "../names/filing";
import { NameTools, useName } from "../names/open-document";
import { download } from "../parts/download";
import { Empty } from "../parts/empty";
import { MODIFIER, useShortcut, useTitle } from "../parts/hooks";
import { contact, isCutOff, isProtected, mayWrite, status, writer } from "../peer/status";
import { docLink, folderLink, historyLink, previewLink, replaceRoute, route } from "../route";
import type { Session } from "../sync/session";
import { thisTab } from "../sync/this-tab";
import { hue, showAuthors } from "./authors";
import { isHoldingBack } from "./composition";
import { createEditor, setReadOnly, scrollToTop, topOffset } from "./editor";
import { isPreviewLate } from "./follower";
import { linkedRange } from "./linked";
import { addLogEntry } from "./log-entry";
import { pointOut } from "./pointing";
import { Preview } from "./preview";
import { PrintedText, PrintedWhen } from "./printed";
import { Tools, TouchTools } from "./tools";
import "./editor.css";
import "./preview.css";

const AUTHORS_NAMED = 12;

export function EditorPage(props: { name: string }) {
  const [session] = useState(() => thisTab.open(props.name));
  const name = useName(session);
  const [view, setView] = useState<EditorView>();
  const [showsAuthors, setShowsAuthors] = useState(false);
  const host = useRef<HTMLDivElement>(null);
  const me = writer.peek();
  const { folder, file } = splitName(name);
  const { query } = route.value;
  const isPreview = query.has("preview");
  const top = useRef<() => number>(() => 0);
  const isGone = useFiling(session.isTrashed.value ? session.identity : undefined)?.place === "deleted for good";
  const isReadOnly =
    useComputed(() => session.isRevoked.value || !mayWrite.value || !!failure.value).value ||
    isGone ||
    isProtected(name);
  useTitle(file);
  useShortcut("e", () => setPreview(!isPreview));
  useShortcut("F2", newEntry);

  /** Either opens at the line that the other had at its top. */
  function setPreview(isOn: boolean) {
    if (!view || isOn === isPreview) return;
    const offset = isOn ? topOffset(view) : top.current();
    top.current = () => (isOn ? offset : 0);
    replaceRoute(isOn ? previewLink(name) : docLink(name));
    if (!isOn) scrollToTop(view, offset);
  }

  /** Below the cursor's line. The preview has no cursor, so there at the end. */
  function attachHere(files: File[]) {
    const { doc, selection } = view!.state;
    void attach(view!, name, files, isPreview ? doc.length : doc.lineAt(selection.main.head).to);
  }

  function newEntry() {
    if (!view || isReadOnly) return;
    setPreview(false);
    addLogEntry(view, me);
  }

  useLayoutEffect(() => {
    let view: EditorView | undefined;
    // An effect runs at once, so no change can slip in between the text's arrival and the editor's start.
    const stop = effect(() => {
      if (session.hasText.value) untracked(() => setView((view = createEditor(host.current!, session, me))));
    });
    return () => {
      stop();
      session.leave();
      view?.destroy();
    };
  }, []);

  useLayoutEffect(() => {
    const range = view && linkedRange(query, session.replica);
    if (range && !isHoldingBack.peek()) pointOut(view, range);
  }, [view, query]);

  useLayoutEffect(() => {
    if (!isPreview) view?.focus();
  }, [view, isPreview]);

  useLayoutEffect(() => {
    if (view && isReadOnly !== view.state.readOnly) setReadOnly(view, isReadOnly);
  }, [view, isReadOnly]);

  const isStale = !session.isFresh.value || isCutOff.value || contact.value !== "answering" || isHoldingBack.value;
  const refusal = view ? undefined : session.refusal.value;
  return (
    <div class="editor-page">
      <div class="doc-bar">
        <h1>
          {folder && <a href={folderLink(folder)}>{folder}/</a>}
          {file}
        </h1>
        {view && (isStale || isPreviewLate.value) && (
          <span
            class={`tag stale ${isStale ? "" : "screen-only"}`}
            title="Others may have made changes that have not reached this laptop yet."
          >
            May be out of date
          </span>
        )}
        {session.isGuarded.value && <span class="tag stale">No selecting or deleting until your typing is back</span>}
        {view && isReadOnly && <span class="tag">{isProtected(name) ? "Protected" : "Read only"}</span>}
        {session.isTrashed.value && <span class="tag stale">{isGone ? "Deleted for good" : "In the trash"}</span>}
        {view && session.identity && <Unseen view={view} identity={session.identity} />}
        <PrintedWhen />
        {view && (
          <Tools>
            <button hidden={isReadOnly} onClick={newEntry} title={`F2 or ${MODIFIER} Enter`}>
              New entry <kbd class="wide-only">F2</kbd>
            </button>
            {!isReadOnly && <ChooseFiles onChosen={attachHere}>Attach</ChooseFiles>}
            {!isPreview && <TouchTools view={view} isReadOnly={isReadOnly} />}
            <button class="quiet" aria-pressed={showsAuthors} onClick={() => setShowsAuthors(!showsAuthors)}>
              Authors
            </button>
            <button
              class="quiet"
              aria-pressed={isPreview}
              onClick={() => setPreview(!isPreview)}
              title={`${MODIFIER} E`}
            >
              Preview
            </button>
            <button class="quiet" onClick={() => (location.hash = historyLink(query.get("name")!))}>
              History
            </button>
            <button class="quiet" onClick={() => download(file, view.state.doc.toString())}>
              Download
            </button>
            {!isReadOnly && !isGone && <NameTools session={session} />}
          </Tools>
        )}
      </div>
      {view && showsAuthors && <Legend view={view} session={session} />}
      {refusal && <Unopened {...refusal} session={session} />}
      {view && <ConflictPanel view={view} session={session} isReadOnly={isReadOnly} />}
      <div class="editor" ref={host} hidden={isPreview} />
      {view &&
        (isPreview ? <Preview key={isReadOnly} view={view} name={name} top={top} /> : <PrintedText view={view} />)}
    </div>
  );
}

function Unopened({ code, detail, session }: { code: string; detail: string; session: Session }) {
  if (code === "joining" && status.value?.state !== "joining")
    return (
      <Empty title="This laptop is catching up">
        Its copy may be old, as after a backup was put back. The document will open as soon as it is current.{" "}
        {!session.takesOldText.value && (
          <button class="inline" onClick={() => (session.takesOldText.value = true)}>
            Write in the old copy meanwhile
          </button>
        )}
      </Empty>
    );
  if (code === "no-such-document")
    return (
      <Empty title="No such document here">
        It may have been <a href="#/">renamed</a>, or put in the <a href="#/trash">trash</a>. If it is new, it will open
        as soon as it arrives.
      </Empty>
    );
  if (code === "not-held")
    return (
      <Empty title="This laptop does not hold that folder">
        <ChooseFoldersButton look="inline" /> to fetch it. The document will open as soon as it arrives.
      </Empty>
    );
  return <Empty title="This document cannot be opened">{detail}</Empty>;
}

function Legend({ view, session }: { view: EditorView; session: Session }) {
  const [names, setNames] = useState<string[]>([]);
  useEffect(() => showAuthors(view, session, setNames), [view]);
  return (
    <ul class="legend" aria-label="Authors">
      {names.slice(0, AUTHORS_NAMED).map((name, index) => (
        <li class="author" style={{ "--hue": hue(index) }}>
          {name}
        </li>
      ))}
      {names.length > AUTHORS_NAMED && <li class="faint">and {number(names.length - AUTHORS_NAMED)} more</li>}
    </ul>
  );
}
