// Restoring a version, erasing a history, and taking every document back to a moment.

import { useState } from "preact/hooks";
import { count, number, utcToTheSecond } from "../format";
import { Dialog } from "../parts/dialog";
import { Some } from "../parts/some";
import { ask, freshId } from "../peer/api";
import { pollAgain } from "../peer/polling";
import { status } from "../peer/status";
import type { EarlierVersion, RestoredAll, RestoredDocument } from "../peer/types";
import "./history.css";

interface Props {
  /** Of the document, in the API. */
  path: string;
  onDone: () => void;
  onClose: () => void;
}

export function RestoreDialog({ version, path, onDone, onClose }: Props & { version: EarlierVersion }) {
  const [id] = useState(freshId);
  const run = () => ask("POST", `${path}/restore`, { id, version: version.id }).then(onClose).then(onDone);
  return (
    <Dialog title="Restore this version" submit={{ label: "Restore", busyLabel: "Restoring…", run }} onClose={onClose}>
      <p>Give the document the text that it had on {utcToTheSecond(version.at)}, on every laptop?</p>
      <p class="faint">All that was written since is taken out, and stays in the history.</p>
    </Dialog>
  );
}

export function EraseDialog({ name, path, onDone, onClose }: Props & { name: string }) {
  const run = () => ask("DELETE", `${path}/versions`).then(onClose).then(onDone);
  const submit = { label: "Erase everywhere", busyLabel: "Erasing…", isGrave: true, run };
  return (
    <Dialog title="Erase history" submit={submit} onClose={onClose}>
      <p class="long-name">
        Have every laptop forget all earlier versions of <b>{name}</b>? This cannot be undone.
      </p>
      <p class="faint">The present text stays. If a secret has leaked, delete it from that first.</p>
      <p class="faint">Conflicts lose the words that it no longer has, so settle those first too.</p>
      <p class="faint">Another operator’s laptop keeps a hidden copy for seven days, unless it is erased there too.</p>
    </Dialog>
  );
}

/** It first shows what it would do. */
export function GoBackDialog({ onClose }: { onClose: () => void }) {
  const [time, setTime] = useState(() => new Date((status.peek()!.now - 3600) * 1000).toISOString().slice(0, 19));
  const [answer, setAnswer] = useState<RestoredAll & { time: string; isDone: boolean }>();
  const plan = answer?.time === time ? answer : undefined;
  const those = (outcome: RestoredDocument["outcome"]) => plan?.docs.filter((it) => it.outcome === outcome) ?? [];
  const [restored, missed] = [those("restored").length, [...those("failed"), ...those("unknown")]];
  const asking = (apply: boolean) => async () => {
    const before = new Date(`${time}Z`).toISOString();
    setAnswer({ ...(await ask<RestoredAll>("POST", "/restore", { before, apply })), time, isDone: apply });
    pollAgain();
  };
  const look = { label: "See what would change", busyLabel: "Looking…", run: asking(false) };
  const go = { label: `Restore ${count(restored, "document")}`, busyLabel: "Restoring…", isGrave: true };
  const submit = !plan ? look : !plan.isDone && restored > 0 ? { ...go, run: asking(true) } : undefined;
  return (
    <Dialog title="Go back in time" submit={submit} onClose={onClose}>
      <p>
        Give every document the text that this laptop had just before one moment, on every laptop. Enter the time that
        History shows for the first bad version.
      </p>
      <label>
        The moment, in UTC
        <input
          type="datetime-local"
          step="1"
          required
          value={time}
          onInput={({ currentTarget }) => setTime(currentTarget.value)}
        />
      </label>
      {plan && (
        <>
          <p role="status">
            {plan.isDone ? "Restored" : "This would restore"} {count(restored, "document")}. Unchanged since then:{" "}
            {number(plan.unchanged)}.
          </p>
          {missed.length > 0 && (
            <p class="error" role="alert">
              {count(missed.length, "document")} {plan.isDone ? "could not" : "cannot"} be restored here. Choose a
              version in its History, or use another laptop.
            </p>
          )}
          <Some of={[...missed, ...those("restored"), ...those("newer")]} first={5}>
            {(shown) => (
              <ul class="restored">
                {shown.map((it) => (
                  <li key={it.identity}>
                    <b>{it.name}</b> <small>{inWords(it)}</small>
                  </li>
                ))}
              </ul>
            )}
          </Some>
        </>
      )}
      <p class="faint">All that was written since is taken out, and stays in each document's history.</p>
    </Dialog>
  );
}

function inWords({ outcome, from_trash, added, deleted, detail }: RestoredDocument): string {
  if (outcome === "newer") return "left alone: it had no text here at that time";
  if (outcome === "unknown") return `left alone: ${detail ?? "its history here begins later"}`;
  if (outcome === "failed") return `failed: ${detail}`;
  if (from_trash && added + deleted === 0) return "out of the trash";
  return `${from_trash ? "out of the trash, " : ""}${count(added, "character")} back, ${number(deleted)} out`;
}
