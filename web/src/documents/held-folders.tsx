// Which top-level folders this laptop holds: a line that says so, and a dialog to choose them.

import { useEffect, useState } from "preact/hooks";
import { bytes, count } from "../format";
import { Dialog } from "../parts/dialog";
import { ask, explain } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { mayManage, status } from "../peer/status";
import type { TopFolder, TopFolders } from "../peer/types";

const labelOf = (name: string) => (name === "/" ? "Documents in no folder" : name);

const STATES: Partial<Record<TopFolder["state"], string>> = {
  arriving: "arriving",
  leaving: "leaves once the fleet has this site's edits",
  kept: "kept for others",
};

export function HeldFolders() {
  const chosen = status.value?.folders;
  return (
    <p class="held-folders faint">
      {chosen?.length === 0 && "This laptop holds no folder. "}
      {!!chosen?.length &&
        `This laptop holds only: ${chosen.map(labelOf).join(", ")}. Lists and searches cover no others. `}
      {status.value?.folders_arriving && <b>Folders are still arriving, so documents may be missing here. </b>}
      <ChooseFoldersButton look="quiet" />
    </p>
  );
}

export function ChooseFoldersButton({ look }: { look: "quiet" | "inline" }) {
  const [isChoosing, setChoosing] = useState(false);
  return (
    <>
      <button class={look} hidden={!mayManage.value} onClick={() => setChoosing(true)}>
        Choose folders
      </button>
      {isChoosing && <ChooseFolders onClose={() => setChoosing(false)} />}
    </>
  );
}

const chosenIn = (form: FormData) => [...new Set(form.getAll("folder"))].filter((name) => name !== "");

function ChooseFolders({ onClose }: { onClose: () => void }) {
  const [all, setAll] = useState<TopFolders>();
  const [trouble, setTrouble] = useState("");
  const [holdsAll, setHoldsAll] = useState(!status.value?.folders);
  const [isNone, setNone] = useState(false);
  const look = ({ target }: Event) => setNone(chosenIn(new FormData((target as HTMLInputElement).form!)).length === 0);
  useEffect(() => void ask<TopFolders>("GET", "/folders").then(setAll, (error) => setTrouble(explain(error))), []);
  async function run(form: FormData) {
    await ask("PUT", "/folders", { chosen: holdsAll ? null : chosenIn(form) });
    pollAgain();
    onClose();
  }
  return (
    <Dialog
      title="Folders on this laptop"
      submit={all && { label: "Save", busyLabel: "Saving…", run }}
      onClose={onClose}
    >
      <p class="faint">
        Fewer folders cost the link less. Dropping one erases this laptop’s history of it. No edit is lost, and nothing
        is deleted elsewhere.
      </p>
      {!all && <p role="status">{trouble || "Asking the fleet for its folders…"}</p>}
      {all && (
        <div class="folder-choices">
          <label class="choice">
            <input type="checkbox" checked={holdsAll} onChange={() => setHoldsAll(!holdsAll)} />
            <b>All, also those that are made later</b>
          </label>
          {all.folders.map(({ name, state, documents, bytes: size }) => (
            <label class="choice" key={name}>
              <input
                type="checkbox"
                name="folder"
                value={name}
                disabled={holdsAll}
                onChange={look}
                defaultChecked={all.chosen?.includes(name) ?? true}
              />
              {labelOf(name)}{" "}
              <small class="faint">
                {[documents != null && count(documents, "document"), size != null && bytes(size), STATES[state]]
                  .filter(Boolean)
                  .join(", ")}
              </small>
            </label>
          ))}
        </div>
      )}
      {all?.current === false && (
        <>
          <p class="notice waiting">The fleet has not answered, so folders may be missing here.</p>
          <label>
            Another folder, by its name
            <input name="folder" autocomplete="off" disabled={holdsAll} onInput={look} />
          </label>
        </>
      )}
      {isNone && !holdsAll && (
        <p class="notice waiting" role="status">
          With no folder, this laptop will hold no documents.
        </p>
      )}
    </Dialog>
  );
}
