// Renaming and deleting, of a document or of a folder.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { splitName } from "../format";
import { Dialog } from "../parts/dialog";
import { ask, freshId, Problem } from "../peer/api";

interface Props {
  name: string;
  /** Of the document or the folder, in the API. */
  path: string;
  /** Fails if `path` no longer leads to what its user saw. */
  check?: () => Promise<void>;
  /** Of an attachment, as its user saw it. */
  hash?: string;
  onDone: (name: string) => void;
  onClose: () => void;
}

export function RenameDialog({ name, path, check, hash, onDone, onClose }: Props) {
  const input = useRef<HTMLInputElement>(null);
  const [id] = useState(freshId);
  useLayoutEffect(() => {
    const start = name.lastIndexOf("/") + 1;
    const dot = name.lastIndexOf(".");
    input.current!.setSelectionRange(start, dot > start ? dot : name.length);
  }, []);
  async function run(form: FormData) {
    const typed = String(form.get("to")).trim().normalize();
    if (!typed) throw new Problem("malformed", "Write a name. To move it out of all folders, write /.");
    const to = typed.endsWith("/") ? `${typed}${splitName(name).file}`.replace(/^\//, "") : typed;
    await check?.();
    await ask("POST", `${path}/rename`, hash ? { to, hash } : { id, to });
    onClose();
    onDone(to);
  }
  return (
    <Dialog title="Rename or move" submit={{ label: "Rename", busyLabel: "Renaming…", run }} onClose={onClose}>
      <label>
        New name
        <input ref={input} name="to" required autocomplete="off" defaultValue={name} />
      </label>
      <p class="faint">
        A slash puts it in a folder.{" "}
        {hash
          ? "Links to it are not changed."
          : "Edits that others make meanwhile follow it. Links are not changed, so its pictures may not show in another folder."}
      </p>
    </Dialog>
  );
}

export function DeleteDialog({ name, path, check, onDone, onClose }: Props) {
  async function run() {
    await check?.();
    await ask("DELETE", path);
    onClose();
    onDone(name);
  }
  const submit = { label: "Move to the trash", busyLabel: "Moving…", isGrave: true, run };
  return (
    <Dialog title="Delete" submit={submit} onClose={onClose}>
      <p class="long-name">
        Move <b>{name}</b> to the trash, on every laptop?
      </p>
      <p class="faint">Anyone can restore it for 30 days, unless an operator empties the trash.</p>
    </Dialog>
  );
}
