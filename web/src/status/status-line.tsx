// Always in view: how safe the user's typing is, and how the link is doing. Being offline is said calmly.

import { useComputed } from "@preact/signals";
import { useLayoutEffect, useState } from "preact/hooks";
import { failure } from "../failure";
import { count, duration, number } from "../format";
import { contact, filesBehindText, isCutOff, mayManage, reach, status } from "../peer/status";
import { isStorageFragile, thisTab } from "../sync/this-tab";

/** In the order in which an edit gets there. */
const LABELS = {
  "this-peer": "Saved on this laptop",
  "another-site": "Reached another site",
  everyone: "Held by everyone",
};

const SILENCES = {
  paused: "The link is paused",
  "out-of-budget": "Out of budget",
  "near-budget": "Near the budget",
  "off-schedule": "Outside the schedule",
};

/** A save takes a few milliseconds. One that takes longer than this is pointed out. */
const SLOW_MS = 250;
/** "Saving…" stays this long after the peer's answer, so that the line does not flicker from one key to the next. */
const SETTLING_MS = 500;

export function StatusLine() {
  return (
    <footer class="status-line">
      <SaveState />
      <Connection />
    </footer>
  );
}

function SaveState() {
  const isPending = useComputed(() => thisTab.pending.value.length + thisTab.draftsElsewhere.value > 0).value;
  const isListed = thisTab.unsaved.entries.value.length > 0;
  const hasStatus = useComputed(() => status.value !== undefined).value;
  const isReader = useComputed(() => status.value?.read_only).value;
  const isSlow = useLasting(isPending, SLOW_MS, false);
  const isSettled = useLasting(!isPending, SETTLING_MS, true);
  if (!hasStatus) return null;
  if (isReader && !isPending && !isListed)
    return <span class="save-state">{mayManage.value ? "This laptop" : "You"} can only read</span>;
  const refusal = thisTab.pending.value.find((session) => session.refusal.value)?.refusal.value;
  const [stage, label] = ((): [string, string] => {
    if (failure.value) return ["unsaved", "Not saving: the page has failed"];
    if (isSlow) return ["unsaved", "Not yet saved"];
    if (isListed) return ["unsaved", "Some typing was not saved"];
    if (!isSettled) return ["saving", "Saving…"];
    const files = filesBehindText.value;
    const behind = `. The text has left, and ${count(files, "file")} ${files === 1 ? "has" : "have"} not`;
    return [reach.value, LABELS[reach.value] + (files > 0 ? behind : "")];
  })();
  return (
    <span class="save-state" role="status" data-stage={stage} data-pending={isPending}>
      <span class="meter" aria-hidden="true">
        {Object.values(LABELS).map((title, step) => (
          <i class={step <= Object.keys(LABELS).indexOf(stage) ? "reached" : ""} title={title} />
        ))}
      </span>
      {label}
      {refusal && `: ${refusal.detail}`}
    </span>
  );
}

/** Whether `condition` holds, and has for `delayMs`. */
function useLasting(condition: boolean, delayMs: number, atFirst: boolean): boolean {
  const [hasLasted, setLasted] = useState(atFirst);
  useLayoutEffect(() => {
    if (!condition) return setLasted(false);
    const timer = setTimeout(() => setLasted(true), delayMs);
    return () => clearTimeout(timer);
  }, [condition]);
  return condition && hasLasted;
}

function Connection() {
  const peer = status.value;
  const line = (dot: string, text: string) => (
    <span class="connection">
      <span class={`dot ${dot}`} />
      {text}
    </span>
  );
  const keeping = thisTab.isOverflowing.value
    ? "Keep this tab open: the browser cannot store your typing."
    : `This browser keeps your typing${isStorageFragile.value ? ", but could lose the last minute of it in a crash" : ""}.`;
  if (contact.value === "silent") return line("waiting", `Driftline is not running, or not answering. ${keeping}`);
  if (!peer) return null;
  if (contact.value === "signed-out")
    return line("waiting", `Signed out. ${mayManage.value ? "Run “driftline open” to go on. " : ""}${keeping}`);
  const advice = peer.read_only ? "" : ". Keep writing: it will be sent later.";
  if (peer.silence) return line("away", `${SILENCES[peer.silence]}${advice}`);
  if (peer.catch_up) {
    const { left, total, seconds_left } = peer.catch_up;
    return (
      <span class="connection">
        <progress max={total} value={total - left} aria-label="Catching up" />
        Catching up: {count(left, "document")} to go{seconds_left !== null && `, about ${duration(seconds_left)}`}
      </span>
    );
  }
  if (peer.state === "joining") return line("away", peer.refused ? "Not a member" : "Waiting to be let in");
  if (peer.state !== "member") return line("away", "Not syncing with the fleet");
  if (peer.member_count === 1) return line("well", "The only member so far");
  if (peer.in_contact <= 1) return line("away", `Offline${advice}`);
  const members = `${number(peer.in_contact)} of ${number(peer.member_count)} members in contact`;
  if (!isCutOff.value) return line("well", members);
  if (peer.sites_in_contact > 1) return line("away", `${members}, at ${count(peer.sites_in_contact, "site")}`);
  return line("away", `Offline, with ${count(peer.in_contact - 1, "other member")} in reach`);
}
