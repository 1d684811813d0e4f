// The attachments of a folder, or those that a search finds, under its documents.

import { bytes, count, splitName } from "../format";
import { useAction } from "../parts/hooks";
import { Some } from "../parts/some";
import { mayWrite } from "../peer/status";
import type { Attachment } from "../peer/types";
import { fileLink } from "../route";
import { Arrival } from "./arrival";
import { fetchPath, listAgain, request } from "./list";
import "./files.css";

const total = (sizes: number[]) => bytes(sizes.reduce((sum, size) => sum + size, 0));

/** Every path begins with `prefix`. */
export function FileList({ files, prefix = "" }: { files: Attachment[]; prefix?: string }) {
  const action = useAction();
  const unfetched = files.filter(({ state }) => state === "on-request");
  async function fetchAll() {
    for (const { path } of unfetched) await request(fetchPath(path), true);
    await listAgain();
  }
  if (files.length === 0) return null;
  return (
    <section class="file-list" aria-label="Attachments">
      <div class="heading">
        <h2>
          {count(files.length, "attachment")} <small>{total(files.map(({ size }) => size))}</small>
        </h2>
        {unfetched.length > 1 && mayWrite.value && (
          <button aria-disabled={action.isBusy} onClick={() => action.run(fetchAll)}>
            Fetch {count(unfetched.length, "file")}, {total(unfetched.map(({ size, received }) => size - received))}
          </button>
        )}
      </div>
      {action.error && (
        <p class="error" role="alert">
          {action.error}
        </p>
      )}
      <Some name="attachments" of={files} first={20}>
        {(shown) => (
          <ul class="filed card">
            {shown.map((file) => (
              <li key={file.path}>
                <div>
                  <a href={fileLink(file.path)}>{splitName(file.path).file}</a>{" "}
                  <span class="faint">{splitName(file.path.slice(prefix.length)).folder}</span>{" "}
                  {file.rival_of && <span class="tag stale">Two were made</span>}{" "}
                  {[file, file.original].some((it) => it?.reach && it.reach !== "another-site") && (
                    <span class="tag stale">Only at this site</span>
                  )}
                </div>
                {file.here ? <small>{bytes(file.size)}</small> : <Arrival file={file} />}
              </li>
            ))}
          </ul>
        )}
      </Some>
    </section>
  );
}
