// The attachments that were deleted or replaced.

import { useState } from "preact/hooks";
import { bytes, utc } from "../format";
import { Dialog } from "../parts/dialog";
import { useAction } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { mayWrite } from "../peer/status";
import type { Attachment, TrashedAttachment } from "../peer/types";
import { fileLink } from "../route";
import { attachments, listAgain } from "./list";
import "./files.css";

const trashPath = ({ id }: TrashedAttachment) => `/file-trash/${encodeURIComponent(id)}`;

export function FileTrash({ files, isOperator }: { files: TrashedAttachment[]; isOperator: boolean }) {
  const [doomed, setDoomed] = useState<TrashedAttachment>();
  const action = useAction();
  /** One that was replaced comes back beside its successor. */
  async function restore(file: TrashedAttachment) {
    await listAgain();
    const to = attachments.peek()?.has(file.path)
      ? file.path.replace(/(\.\w+)?$/, ` (${file.hash.slice(0, 8)})$1`)
      : undefined;
    const { path } = await ask<Attachment>("POST", `${trashPath(file)}/restore`, { to });
    await listAgain();
    location.hash = fileLink(path);
  }
  const onClose = () => setDoomed(undefined);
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
                <button hidden={!mayWrite.value} onClick={() => action.run(() => restore(file))}>
                  Restore
                </button>
              </li>
            ))}
          </ul>
        )}
      </Some>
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
