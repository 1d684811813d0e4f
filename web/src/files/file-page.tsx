// One attachment: shown if the browser can, and what can be done with it.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { bytes, splitName, utc } from "../format";
import { RenameDialog } from "../names/dialogs";
import { Dialog } from "../parts/dialog";
import { Empty } from "../parts/empty";
import { useAction, useTitle } from "../parts/hooks";
import { ask } from "../peer/api";
import { isProtected, mayWrite } from "../peer/status";
import type { Attachment } from "../peer/types";
import { fileLink, folderLink, replaceRoute, route } from "../route";
import { NoAnswer } from "../status/no-answer";
import { ChooseFiles, replace } from "./adding";
import { Arrival } from "./arrival";
import { save, useAddress } from "./bytes";
import { isPicture, isTooLargeToShow, PDF, typeOf } from "./kinds";
import { filePath, listAgain, useAttachments } from "./list";
import { Picture } from "./picture";

const REACH = {
  "this-peer": "Only on this laptop so far",
  "this-site": "Only at this site so far",
  "another-site": "",
};

const kindOf = (name: string) => typeOf(name) ?? /\.\w+$/.exec(name)?.[0].toLowerCase();

export function FilePage({ path }: { path: string }) {
  const all = useAttachments();
  useTitle(splitName(path).file);
  const last = useRef<{ file: Attachment; among: Map<string, Attachment> }>(undefined);
  if (all?.has(path)) last.current = { file: all.get(path)!, among: all };
  const { file, among } = last.current ?? {};
  const isRenamed = (it: Attachment) => it.hash === file!.hash && !among!.has(it.path);
  const renamed = all && !all.has(path) && file?.path === path ? [...all.values()].find(isRenamed) : undefined;
  useLayoutEffect(() => renamed && replaceRoute(fileLink(renamed.path)), [renamed?.path]);
  if (!all) return <NoAnswer />;
  if (renamed) return null;
  if (all.has(path)) return <Shown file={all.get(path)!} all={[...all.values()]} />;
  return (
    <Empty title="No such file here">
      It may have been <a href="#/">renamed</a>, or put in the <a href="#/trash">trash</a>. If it is new, it will open
      as soon as it arrives.
    </Empty>
  );
}

function Shown({ file, all }: { file: Attachment; all: Attachment[] }) {
  const { folder, file: name } = splitName(file.path);
  const type = file.here && !isTooLargeToShow(file) && !isPicture(file.path) ? typeOf(file.path) : undefined;
  const { address, error } = useAddress(type ? file : undefined);
  const frame = useRef<HTMLIFrameElement>(null);
  const action = useAction();
  const page = Number(route.value.query.get("page"));
  const source = address && `${address}${page ? `#page=${page}` : ""}`;
  const rivals = all.filter((it) => it.rival_of === file.path || it.path === file.rival_of);
  const tool = (label: string, onClick: () => unknown) => (
    <button class="quiet" onClick={onClick}>
      {label}
    </button>
  );
  return (
    <div class="editor-page file-page">
      <div class="doc-bar">
        <h1>
          {folder && <a href={folderLink(folder)}>{folder}/</a>}
          {name}
        </h1>
        {file.reach && REACH[file.reach] && <span class="tag stale">{REACH[file.reach]}</span>}
        <div class="tools">
          {type === PDF && source && tool("Open in a tab", () => open(source))}
          {type === PDF &&
            source &&
            navigator.pdfViewerEnabled &&
            tool("Print", () => frame.current!.contentWindow!.print())}
          {file.here && isPicture(file.path) && tool("Print", () => print())}
          {file.here && tool("Download", () => action.run(() => save(file)))}
          {mayWrite.value && !isProtected(file.path) && <Changes file={file} />}
        </div>
      </div>
      <p class="facts faint">
        <span>
          {bytes(file.size)}, added by {file.by} on {utc(file.at)}.
        </span>
        {file.original && (
          <span class="screen-only">
            The original:{" "}
            {file.original.reach && REACH[file.original.reach] && (
              <span class="tag stale">{REACH[file.original.reach]}</span>
            )}{" "}
            {file.original.here ? (
              <button class="inline" onClick={() => action.run(() => save(file, "original"))}>
                download {bytes(file.original.size)}
              </button>
            ) : (
              <Arrival file={file} part="original" />
            )}
          </span>
        )}
      </p>
      {rivals.map(({ path, by }) => (
        <p class="notice waiting long-name" role="status">
          <span>
            {by} made <a href={fileLink(path)}>{splitName(path).file}</a> under the same name, while the two laptops
            were apart. Both are kept. Delete or rename one, and the other has the plain name.
          </span>
        </p>
      ))}
      {(action.error ?? error) && (
        <p class="notice grave" role="alert">
          {action.error ?? error}
        </p>
      )}
      <div class="shown">
        {isPicture(file.path) ? (
          <Picture file={file} />
        ) : !file.here ? (
          <Empty title="This laptop does not have it yet">
            <Arrival file={file} />
          </Empty>
        ) : !type || (type === PDF && !navigator.pdfViewerEnabled) ? (
          <Empty title="The page cannot show this file">Download it, and open it with another program.</Empty>
        ) : type === PDF ? (
          source && <iframe ref={frame} title={name} src={source} />
        ) : type.startsWith("video/") ? (
          <video controls src={source} />
        ) : (
          <audio controls src={source} />
        )}
      </div>
    </div>
  );
}

function Changes({ file }: { file: Attachment }) {
  // With the file as it was when its user asked.
  const [asking, setAsking] = useState<["rename" | "delete", Attachment]>();
  const [what, { path, hash } = file] = asking ?? [];
  const [unlike, setUnlike] = useState<[Attachment, File]>();
  const onClose = () => (setAsking(undefined), setUnlike(undefined));
  const onChosen = ([chosen]: File[]) =>
    kindOf(chosen.name) === kindOf(file.path) ? replace(file, chosen) : setUnlike([file, chosen]);
  const onRenamed = (to: string) => void listAgain().finally(() => replaceRoute(fileLink(to)));
  async function run() {
    await ask("DELETE", `${filePath(path)}?hash=${hash}`);
    location.hash = folderLink(splitName(path).folder);
  }
  return (
    <>
      <ChooseFiles isOne onChosen={onChosen}>
        Replace
      </ChooseFiles>
      <button class="quiet" onClick={() => setAsking(["rename", file])}>
        Rename
      </button>
      <button class="quiet" onClick={() => setAsking(["delete", file])}>
        Delete
      </button>
      {unlike && (
        <Dialog
          title="Replace"
          submit={{
            label: "Replace all the same",
            busyLabel: "Replacing…",
            run: () => replace(...unlike).then(onClose),
          }}
          onClose={onClose}
        >
          <p class="long-name">
            {unlike[1].name} is another kind of file than <b>{unlike[0].path}</b>. The name stays, so it may not open.
          </p>
        </Dialog>
      )}
      {what === "rename" && (
        <RenameDialog name={path} path={filePath(path)} hash={hash} onDone={onRenamed} onClose={onClose} />
      )}
      {what === "delete" && (
        <Dialog
          title="Delete"
          submit={{ label: "Move to the trash", busyLabel: "Moving…", isGrave: true, run }}
          onClose={onClose}
        >
          <p class="long-name">
            Move <b>{path}</b> to the trash, on every laptop?
          </p>
          <p class="faint">Anyone can restore it, until an operator deletes it for good.</p>
        </Dialog>
      )}
    </>
  );
}
