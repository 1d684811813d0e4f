// The deleted documents, which anyone can restore, and an operator can delete for good.

import { useComputed } from "@preact/signals";
import { useState } from "preact/hooks";
import { foldersAround } from "../documents/folders";
import { FileTrash } from "../files/file-trash";
import { count, utc, utcToTheSecond } from "../format";
import { Dialog } from "../parts/dialog";
import { Empty } from "../parts/empty";
import { useAction, useTitle } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask, freshId, Problem } from "../peer/api";
import { pollAgain, usePolled } from "../peer/polling";
import { isProtected, mayWrite, status } from "../peer/status";
import type { Filed, Refiled, Trashed, TrashedAttachment } from "../peer/types";
import { docLink } from "../route";
import { NoAnswer } from "../status/no-answer";
import "./names.css";

/** The peer empties the trash only of what this viewer's last list had. */
const WHOLE = "/trash?viewer=page";
const trashPath = (identity: string) => `/trash/${encodeURIComponent(identity)}`;

type Filled = [folder: string, documents: number, attachments: number];

interface Doomed {
  what: string;
  path: string;
  /** Its documents, as they were when its user asked. */
  seen: Trashed[];
}

export function TrashPage() {
  const trash = usePolled<Trashed[]>(WHOLE, 4000);
  const files = usePolled<{ files: TrashedAttachment[] }>("/file-trash?viewer=page", 4000)?.files ?? [];
  const isOperator = useComputed(() => status.value!.operator).value;
  const [doomed, setDoomed] = useState<Doomed>();
  const [folders, setFolders] = useState<Filled[]>();
  const [renamed, setRenamed] = useState<Filed[]>([]);
  const news = renamed.length > 0 && (
    <p class="notice long-name" role="status">
      Restored as{" "}
      {renamed.map(({ identity, name }, index) => (
        <>
          {index > 0 && ", "}
          <a href={docLink(identity)}>{name}</a>
        </>
      ))}
    </p>
  );
  function onRestored(docs: Filed[]) {
    const namesBefore = new Map(trash?.map(({ identity, name }) => [identity, name]));
    setRenamed(docs.filter(({ identity, name }) => namesBefore.get(identity) !== name));
  }
  useTitle("Trash");
  if (!trash) return <NoAnswer />;
  if (trash.length + files.length === 0 && !doomed && !folders)
    return (
      <>
        {news}
        <Empty title="The trash is empty">A deleted document stays here for 30 days.</Empty>
      </>
    );
  const unedited = trash.filter(({ edited }) => !edited).length;
  const filled = filledFolders(
    trash.filter(({ name }) => !isProtected(name)),
    files.filter(({ path, replaced }) => !replaced && !isProtected(path)),
  );
  return (
    <div class="page">
      <div class="heading">
        <h1>Trash</h1>
        {mayWrite.value && filled.length > 0 && <button onClick={() => setFolders(filled)}>Restore a folder</button>}
        {isOperator && unedited > 0 && (
          <button onClick={() => setDoomed({ what: count(unedited, "document"), path: WHOLE, seen: trash })}>
            Empty the trash
          </button>
        )}
      </div>
      <p class="faint">
        A document stays for 30 days. One that was edited after it was deleted stays until someone decides.
      </p>
      {news}
      <Some name="trash" of={trash} first={50}>
        {(shown) => (
          <ul class="filed card" hidden={trash.length === 0}>
            {shown.map(({ name, identity, by, at, arrived, edited, contents }) => (
              <li key={identity}>
                <div>
                  <a href={docLink(identity)}>{name}</a>{" "}
                  {edited && <span class="tag stale">Edited after it was deleted</span>}
                  <small>
                    Deleted by {by}
                    {arrived
                      ? `; in the trash here since ${utcToTheSecond(Date.parse(arrived) / 1000)}`
                      : ` on ${utc(at)}`}
                  </small>
                </div>
                {isOperator && (
                  <button
                    class="quiet"
                    onClick={() =>
                      setDoomed({
                        what: name,
                        path: `${trashPath(identity)}?viewer=page&seen=${contents ?? 0}`,
                        seen: trash.filter((it) => it.identity === identity),
                      })
                    }
                  >
                    Delete for good
                  </button>
                )}
                {!isProtected(name) && <RestoreButton identity={identity} onDone={(now) => onRestored([now])} />}
              </li>
            ))}
          </ul>
        )}
      </Some>
      <FileTrash files={files} isOperator={isOperator} />
      {doomed && <EmptyDialog {...doomed} onClose={() => setDoomed(undefined)} />}
      {folders && <RestoreFolderDialog folders={folders} onDone={onRestored} onClose={() => setFolders(undefined)} />}
    </div>
  );
}

/** The folders that have a document and something more in the trash, the last to lose one first. */
function filledFolders(trash: Trashed[], files: TrashedAttachment[]): Filled[] {
  const [documents, attachments] = [trash.map(({ name }) => name), files.map(({ path }) => path)].map((names) =>
    Map.groupBy(
      names.flatMap((name) => foldersAround(name)),
      (folder) => folder,
    ),
  );
  const all = Array.from(documents, ([folder, { length }]): Filled => [
    folder,
    length,
    attachments.get(folder)?.length ?? 0,
  ]);
  return all.filter(([, documents, attachments]) => documents + attachments > 1);
}

function RestoreFolderDialog({
  folders,
  onDone,
  onClose,
}: {
  folders: Filled[];
  onDone: (docs: Filed[]) => void;
  onClose: () => void;
}) {
  const run = (form: FormData) =>
    ask<Refiled>("POST", `${trashPath(`${form.get("folder")}/`)}/restore`, { id: freshId() })
      .then(({ docs }) => onDone(docs))
      .then(pollAgain)
      .then(onClose);
  return (
    <Dialog title="Restore a folder" submit={{ label: "Restore", busyLabel: "Restoring…", run }} onClose={onClose}>
      <label>
        Take back all that the trash has of
        <select name="folder">
          {folders.map(([folder, documents, attachments]) => (
            <option value={folder}>
              {folder} ({count(documents, "document")}
              {attachments > 0 && ", with its attachments"})
            </option>
          ))}
        </select>
      </label>
    </Dialog>
  );
}

export function RestoreButton({
  identity,
  label = "Restore",
  onDone,
}: {
  identity: string;
  label?: string;
  onDone?: (doc: Filed) => void;
}) {
  return <FilingButton label={label} path={`${trashPath(identity)}/restore`} onDone={onDone} />;
}

/** Makes one change to the names, or says why it cannot. */
export function FilingButton({
  label,
  path,
  to,
  onDone,
}: {
  label: string;
  path: string;
  to?: string;
  onDone?: (doc: Filed) => void;
}) {
  const action = useAction();
  async function file() {
    const { docs } = await ask<Refiled>("POST", path, { id: freshId(), to });
    pollAgain();
    if (docs[0]) onDone?.(docs[0]);
  }
  return (
    <>
      <button hidden={!mayWrite.value} onClick={() => action.run(file)}>
        {label}
      </button>
      {action.error && (
        <span class="error" role="alert">
          {action.error}
        </span>
      )}
    </>
  );
}

function EmptyDialog({ what, path, seen, onClose }: Doomed & { onClose: () => void }) {
  async function run() {
    const known = new Map(seen.map(({ identity, contents }) => [identity, contents]));
    const isUnseen = ({ identity, contents }: Trashed) =>
      known.has(identity) ? known.get(identity) !== contents : path === WHOLE;
    const more = new Problem("busy", "More has been put in the trash since you asked. Cancel, and look at it again.");
    if ((await ask<Trashed[]>("GET", WHOLE)).some((it) => isUnseen(it) && !(path === WHOLE && it.edited))) throw more;
    const { unseen } = await ask<Refiled>("DELETE", path);
    pollAgain();
    if (unseen) throw more;
    onClose();
  }
  const submit = { label: "Delete for good", busyLabel: "Deleting…", isGrave: true, run };
  return (
    <Dialog title="Delete for good" submit={submit} onClose={onClose}>
      <p class="long-name">
        Delete <b>{what}</b> from every laptop? This cannot be undone.
      </p>
    </Dialog>
  );
}
