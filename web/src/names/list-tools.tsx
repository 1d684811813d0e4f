// What the list of documents offers besides opening them: the chosen folder's name, the trash, and a way back in time.

import { useState } from "preact/hooks";
import { count, splitName } from "../format";
import { GoBackDialog } from "../history/dialogs";
import { pollAgain } from "../peer/polling";
import { mayWrite } from "../peer/status";
import { folderLink } from "../route";
import { DeleteDialog, RenameDialog } from "./dialogs";
import "./names.css";

export function ListTools({ folder, size }: { folder: string; size: number }) {
  const [asking, setAsking] = useState<"rename" | "delete" | "go-back">();
  const shared = { path: `/folders/${encodeURIComponent(`${folder}/`)}`, onClose: () => setAsking(undefined) };
  function goTo(folder: string) {
    pollAgain();
    location.hash = folderLink(folder.replace(/\/$/, ""));
  }
  return (
    <div class="list-tools">
      {folder && size > 0 && mayWrite.value && (
        <>
          <button class="quiet" onClick={() => setAsking("rename")}>
            Rename folder
          </button>
          <button class="quiet" onClick={() => setAsking("delete")}>
            Delete folder
          </button>
        </>
      )}
      <a href="#/trash">Trash</a>
      {!folder && mayWrite.value && (
        <button class="quiet" onClick={() => setAsking("go-back")}>
          Go back in time
        </button>
      )}
      {asking === "go-back" && <GoBackDialog onClose={shared.onClose} />}
      {asking === "rename" && <RenameDialog name={folder} onDone={goTo} {...shared} />}
      {asking === "delete" && (
        <DeleteDialog
          name={`${folder}/ (${count(size, "document")})`}
          onDone={() => goTo(splitName(folder).folder)}
          {...shared}
        />
      )}
    </div>
  );
}
