// Always in view: how safe the user's typing is, and how the link is doing. Being offline is said calmly.

import { useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { count, duration, number } from "../format";
import { contact, isCutOff, reach, status } from "../peer/status";
import { thisTab } from "../sync/this-tab";

const STAGES = ["unsaved", "this-peer", "another-site", "everyone"] as const;

const LABELS = {
  unsaved: "Not yet saved",
  "this-peer": "Saved on this laptop",
  "another-site": "Reached another site",
  everyone: "Held by everyone",
};

/** Saving takes a few milliseconds. Saying so at each keystroke would only flicker. */
const FLICKER_MS = 250;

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
  const isSlow = useLasting(isPending, FLICKER_MS);
  if (!hasStatus) return null;
  const isAwaited = isPending && (isSlow || (!isListed && reach.value !== "this-peer"));
  const stage = isAwaited || isListed ? "unsaved" : reach.value;
  const refusal = thisTab.pending.value.find((session) => session.refusal.value)?.refusal.value;
  return (
    <span class="save-state" role="status" data-stage={stage} data-pending={isPending}>
      <span class="meter" aria-hidden="true">
        {STAGES.slice(1).map((step) => (
          <i class={STAGES.indexOf(step) <= STAGES.indexOf(stage) ? "reached" : ""} title={LABELS[step]} />
        ))}
      </span>
      {isListed && !isAwaited ? "Some typing was not saved" : LABELS[stage]}
      {refusal && `: ${refusal.detail}`}
    </span>
  );
}

function useLasting(condition: boolean, delayMs: number): boolean {
  const [hasLasted, setLasted] = useState(false);
  useEffect(() => {
    if (!condition) return setLasted(false);
    const timer = setTimeout(() => setLasted(true), delayMs);
    return () => clearTimeout(timer);
  }, [condition]);
  return hasLasted;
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
    : "This browser keeps your typing.";
  if (contact.value === "silent") return line("waiting", `Driftline is not running, or not answering. ${keeping}`);
  if (!peer) return null;
  if (contact.value === "signed-out") return line("waiting", `Signed out. Run “driftline open” to go on. ${keeping}`);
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
  if (peer.in_contact <= 1) return line("away", "Offline. Keep writing: it will be sent later.");
  if (isCutOff.value) return line("away", `Offline, with ${count(peer.in_contact - 1, "other member")} in reach`);
  return line("well", `${number(peer.in_contact)} of ${number(peer.member_count)} members in contact`);
}
