// What the list of documents offers besides opening them: the chosen folder's name, the trash, and a way back in time.

import { useMemo, useState } from "preact/hooks";
import { addTo, ChooseFiles } from "../files/adding";
import { count, splitName } from "../format";
import { GoBackDialog } from "../history/dialogs";
import { ask, Problem } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { isProtected, mayManage, mayWrite } from "../peer/status";
import type { Listed } from "../peer/types";
import { folderLink } from "../route";
import { DeleteDialog, RenameDialog } from "./dialogs";
import { Protection } from "./protect";
import "./names.css";

/** `files` counts the folder's attachments. */
export function ListTools({ folder, listed, files = 0 }: { folder: string; listed: Listed[]; files?: number }) {
  const [asking, setAsking] = useState<"rename" | "delete" | "go-back">();
  const seen = useMemo(() => new Set(listed.map(({ identity }) => identity)), [asking]);
  async function check() {
    const isUnseen = ({ name, identity }: Listed) => name.startsWith(`${folder}/`) && !seen.has(identity);
    if ((await ask<Listed[]>("GET", "/docs")).some(isUnseen))
      throw new Problem("busy", "More has been put in this folder since you asked. Cancel, and look at it again.");
  }
  const shared = { check, path: `/folders/${encodeURIComponent(`${folder}/`)}`, onClose: () => setAsking(undefined) };
  async function add(chosen: File[]) {
    for (const file of chosen) await addTo(folder, file);
  }
  function goTo(folder: string) {
    pollAgain();
    location.hash = folderLink(folder.replace(/\/$/, ""));
  }
  return (
    <div class="list-tools">
      {folder && <Protection folder={folder} />}
      {folder && listed.length + files > 0 && mayWrite.value && !isProtected(`${folder}/`) && (
        <>
          <button class="quiet" onClick={() => setAsking("rename")}>
            Rename folder
          </button>
          <button class="quiet" onClick={() => setAsking("delete")}>
            Delete folder
          </button>
        </>
      )}
      {mayWrite.value && !isProtected(`${folder}/`) && <ChooseFiles onChosen={add}>Add files</ChooseFiles>}
      <a href="#/trash">Trash</a>
      {!folder && mayWrite.value && mayManage.value && (
        <button class="quiet" onClick={() => setAsking("go-back")}>
          Go back in time
        </button>
      )}
      {asking === "go-back" && <GoBackDialog onClose={shared.onClose} />}
      {asking === "rename" && <RenameDialog name={folder} onDone={goTo} {...shared} />}
      {asking === "delete" && (
        <DeleteDialog
          name={`${folder}/ (${count(seen.size, "document")}${files > 0 ? ` and ${count(files, "attachment")}` : ""})`}
          onDone={() => goTo(splitName(folder).folder)}
          {...shared}
        />
      )}
    </div>
  );
}
