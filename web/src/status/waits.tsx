// Whatever is waiting, in the peer's own words: for what or whom, and what to do.

import { signal } from "@preact/signals";
import { duration } from "../format";
import { Sentence } from "../parts/sentence";
import { secondsSince, status } from "../peer/status";
import type { Wait } from "../peer/types";

/** What the open page says itself, and so needs no notice above it. */
export const saidByPage = signal("");

/** Somebody is always out of contact, so that is only listed with the fleet. Anything else is said above every page. */
export function isRoutine({ what, remedy }: Wait): boolean {
  if (remedy === "patience") return true;
  const isOwnAdmission = status.value?.state !== "member" && (what.includes("join") || what.includes("return"));
  return !isOwnAdmission && ["connect", "connect-or-remove", "connect-or-restore"].includes(remedy);
}

export function Waits() {
  const waits = status.value?.waits ?? [];
  if (waits.length === 0) return null;
  return (
    <section class="card waits">
      <h2>What is waiting</h2>
      <ul>
        {waits.map(({ reason, advice, since }) => (
          <li key={reason}>
            <p>
              <Sentence text={reason} /> <span class="faint">Seen for {duration(secondsSince(since))}.</span>
            </p>
            <p class="faint">
              <Sentence text={advice} />
            </p>
          </li>
        ))}
      </ul>
    </section>
  );
}
