// The name of the document in the editor, which anyone may change while it is open.

import { useLayoutEffect, useState } from "preact/hooks";
import { splitName } from "../format";
import { docPath } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { folderLink, replaceRoute, route } from "../route";
import type { Session } from "../sync/session";
import { DeleteDialog, RenameDialog } from "./dialogs";
import { RestoreButton } from "./trash-page";

let opened = { address: "", key: 0 };

/** Changes when the user goes to another document, and not when the address only follows the open one. */
export function editorKey(address: string): number {
  if (address !== opened.address) opened = { address, key: opened.key + 1 };
  return opened.key;
}

/** Its name. The address bar is kept leading to this document, so that a reload opens no other. */
export function useName(session: Session): string {
  const address = session.isTrashed.value ? session.identity : session.name.value;
  useLayoutEffect(() => {
    const query = new URLSearchParams(route.peek().query);
    if (!session.hasText.peek() || address === undefined || query.get("name") === address) return;
    query.set("name", (opened.address = address));
    replaceRoute(`#/doc?${new URLSearchParams([...query].filter(([key]) => key === "name" || key === "preview"))}`);
  }, [address]);
  return session.name.value;
}

export function NameTools({ session }: { session: Session }) {
  const [Asking, setAsking] = useState<typeof RenameDialog>();
  const name = session.name.value;
  const isTrashed = session.isTrashed.value;
  function onDone() {
    pollAgain();
    if (Asking === DeleteDialog) location.hash = folderLink(splitName(name).folder);
  }
  return (
    <>
      {isTrashed ? (
        <RestoreButton identity={session.identity!} />
      ) : (
        <>
          <button class="quiet" onClick={() => setAsking(() => RenameDialog)}>
            Rename
          </button>
          <button class="quiet" onClick={() => setAsking(() => DeleteDialog)}>
            Delete
          </button>
        </>
      )}
      {Asking && (
        <Asking name={name} path={docPath(session.identity!)} onDone={onDone} onClose={() => setAsking(undefined)} />
      )}
    </>
  );
}
