// Restoring a version or a deletion, erasing a history, and taking every document back to a moment.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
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

/** Going back to this time undoes the version. */
export function whenBegun({ began }: EarlierVersion): string {
  return utcToTheSecond(Date.parse(began) / 1000);
}

export interface Restoring {
  version: EarlierVersion;
  /** The id of the newest version that was listed when the user asked. */
  newest: string;
}

export function RestoreDialog({ version, newest, path, onDone, onClose }: Props & Restoring) {
  const [id] = useState(freshId);
  const run = () => ask("POST", `${path}/restore`, { id, version: version.id, newest }).then(onClose).then(onDone);
  return (
    <Dialog title="Restore this version" submit={{ label: "Restore", busyLabel: "Restoring…", run }} onClose={onClose}>
      <p>Give the document the text of the version of {whenBegun(version)}, on every laptop?</p>
      <p class="faint">All that was written since is taken out, and stays in the history.</p>
    </Dialog>
  );
}

interface PutBackProps {
  text: string;
  /** What stands in its place. */
  instead: string;
  putBack: (replacing: string) => Promise<void>;
  onClose: () => void;
}

export function PutBackDialog({ text, instead, putBack, onClose }: PutBackProps) {
  const [first] = useState(instead);
  const run = (form: FormData) => putBack(form.get("later") === "replace" ? instead : "");
  return (
    <Dialog
      title="Other text stands in its place"
      submit={{ label: "Put back", busyLabel: "Putting back…", run }}
      onClose={onClose}
    >
      {instead !== first && (
        <p class="notice waiting" role="alert">
          That text has changed again, so nothing was put back. Choose once more.
        </p>
      )}
      <p class="passage">
        To put back: <b>{text}</b>
      </p>
      <p class="passage">
        There now: <b>{instead}</b>
      </p>
      <label class="choice" key={`keep ${instead}`}>
        <input name="later" type="radio" value="keep" defaultChecked /> Keep both
      </label>
      <label class="choice" key={`replace ${instead}`}>
        <input name="later" type="radio" value="replace" /> Take out what is there now
      </label>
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
  const changed = those("changed");
  const summary = useRef<HTMLParagraphElement>(null);
  useLayoutEffect(() => summary.current?.focus(), [answer]);
  const asking = (apply: boolean) => async () => {
    const before = new Date(`${time}Z`).toISOString();
    const plans = those("restored").map((it) => it.plan);
    setAnswer({ ...(await ask<RestoredAll>("POST", "/restore", { before, apply, plans })), time, isDone: apply });
    pollAgain();
  };
  const look = { label: "See what would change", busyLabel: "Looking…", run: asking(false) };
  const go = {
    label: `Restore ${count(restored, "document")}`,
    busyLabel: "Restoring…",
    isGrave: true,
    confirmsPreview: true,
  };
  const submit =
    !plan || changed.length > 0 ? look : !plan.isDone && restored > 0 ? { ...go, run: asking(true) } : undefined;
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
          max="9999-12-31T23:59:59"
          required
          value={time}
          onInput={({ currentTarget }) => setTime(currentTarget.value)}
        />
      </label>
      {plan && (
        <>
          <p role="status" tabIndex={-1} ref={summary}>
            {plan.isDone ? "Restored" : "This would restore"} {count(restored, "document")}. Unchanged since then:{" "}
            {number(plan.unchanged)}.
          </p>
          {missed.length > 0 && (
            <p class="error" role="alert">
              {count(missed.length, "document")} {plan.isDone ? "could not" : "cannot"} be restored here. Choose a
              version in its History, or use another laptop.
            </p>
          )}
          {changed.length > 0 && (
            <p class="error" role="alert">
              {count(changed.length, "document")} changed after the preview. See what would change, and decide again.
            </p>
          )}
          <Some of={[...changed, ...missed, ...those("restored"), ...those("newer")]} first={5}>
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
  if (outcome === "newer") return `left alone: ${detail ?? "it had no text here at that time"}`;
  if (outcome === "unknown") return `left alone: ${detail ?? "its history here begins later"}`;
  if (outcome === "failed") return `failed: ${detail}`;
  if (outcome === "changed") return "left alone: it has changed since the preview";
  const text = added + deleted > 0 && `${count(added, "character")} back, ${number(deleted)} out`;
  return [from_trash && "out of the trash", text, detail].filter(Boolean).join(", ");
}
