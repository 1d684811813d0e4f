// The attachments that were deleted or replaced.

import { useState } from "preact/hooks";
import { bytes, utc } from "../format";
import { Dialog } from "../parts/dialog";
import { useAction } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { isProtected, mayWrite } from "../peer/status";
import type { Attachment, TrashedAttachment } from "../peer/types";
import { fileLink } from "../route";
import { attachments, filePath, listAgain } from "./list";
import "./files.css";

const trashPath = ({ id }: TrashedAttachment) => `/file-trash/${encodeURIComponent(id)}`;

export function FileTrash({ files, isOperator }: { files: TrashedAttachment[]; isOperator: boolean }) {
  const [doomed, setDoomed] = useState<TrashedAttachment>();
  const action = useAction();
  const [taken, setTaken] = useState<[TrashedAttachment, Attachment]>();
  async function takeOut(file: TrashedAttachment) {
    const { path } = await ask<Attachment>("POST", `${trashPath(file)}/restore`, {});
    await listAgain();
    location.hash = fileLink(path);
  }
  async function restore(file: TrashedAttachment) {
    await listAgain();
    const there = attachments.peek()?.get(file.path);
    if (there && there.hash !== file.hash) setTaken([file, there]);
    else await takeOut(file);
  }
  async function restoreOver(form: FormData) {
    const [file, there] = taken!;
    if (!form.has("both")) await ask("DELETE", `${filePath(there.path)}?hash=${there.hash}`);
    await takeOut(file);
  }
  const onClose = () => (setDoomed(undefined), setTaken(undefined));
  const run = () => ask("DELETE", trashPath(doomed!)).then(pollAgain).then(onClose);
  if (files.length === 0) return null;
  return (
    <section class="file-list" aria-label="Attachments">
      <h2>Attachments</h2>
      <p class="faint">They stay until an operator deletes them for good.</p>
      {action.error && (
        <p class="error" role="alert">
          {action.error}
        </p>
      )}
      <Some name="trashed attachments" of={files} first={50}>
        {(shown) => (
          <ul class="filed card">
            {shown.map((file) => (
              <li key={file.id}>
                <div>
                  {file.path}
                  <small>
                    {bytes(file.size)}. {file.replaced ? "Replaced" : "Deleted"} by {file.by} on {utc(file.at)}
                  </small>
                </div>
                <button class="quiet" hidden={!isOperator} onClick={() => setDoomed(file)}>
                  Delete for good
                </button>
                <button
                  hidden={!mayWrite.value || isProtected(file.path)}
                  onClick={() => action.run(() => restore(file))}
                >
                  Restore
                </button>
              </li>
            ))}
          </ul>
        )}
      </Some>
      {taken && (
        <Dialog
          title="Restore"
          submit={{ label: "Restore", busyLabel: "Restoring…", run: restoreOver }}
          onClose={onClose}
        >
          <p class="long-name">
            Another file is called <b>{taken[0].path}</b> now. It goes to the trash, so that links lead to this one
            again.
          </p>
          <label>
            <input type="checkbox" name="both" /> Keep both, and give this one another name
          </label>
        </Dialog>
      )}
      {doomed && (
        <Dialog
          title="Delete for good"
          submit={{ label: "Delete for good", busyLabel: "Deleting…", isGrave: true, run }}
          onClose={onClose}
        >
          <p class="long-name">
            Delete <b>{doomed.path}</b> from every laptop? This cannot be undone.
          </p>
        </Dialog>
      )}
    </section>
  );
}
