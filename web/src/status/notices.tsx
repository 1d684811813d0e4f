// The few things worth a line above the page: a removal, a return, a failing disk.

import type { ComponentChildren } from "preact";
import { isUndoOvertaken } from "../editor/undo";
import { failure } from "../failure";
import { Undecided } from "../fleet/undecided";
import { count, utc } from "../format";
import { Sentence } from "../parts/sentence";
import { proxyTrouble } from "../peer/proxy";
import { areReportsOwn, isFinal, status } from "../peer/status";
import type { Status, Warning } from "../peer/types";
import { hasNewReports, lastReorderingRead } from "../report/reading";
import { route } from "../route";
import { isRoutine, saidByPage } from "./waits";

export function Notices() {
  const peer = status.value;
  const proxy = proxyTrouble.value && (
    <Notice tone="grave">
      <Sentence text={proxyTrouble.value} />
    </Notice>
  );
  if (!peer) return <div>{proxy}</div>;
  const isBack = peer.state === "member" && peer.stranded === 0;
  return (
    <aside class="notices" aria-label="Notices" aria-live="polite">
      {proxy}
      {failure.value && (
        <Notice tone="grave">
          <b>This page has failed, and your last typing may not be saved.</b> Copy it, and then reload the page. (
          {failure.value})
        </Notice>
      )}
      {peer.warnings.map((warning) => (
        <PeerWarning key={warning.text} {...warning} />
      ))}
      {isUndoOvertaken.value && (
        <Notice tone="calm">
          <b>A colleague has changed that text since, so it stays as it is.</b> History has what it said before.
        </Notice>
      )}
      <Undecided />
      {isFinal(peer.state) && (
        <Notice tone="grave">
          <b>
            This laptop{peer.state === "retired" ? " has been retired" : "’s access has been revoked"}
            {circumstances(peer)}.
          </b>{" "}
          {peer.reports > 0 && (
            <>
              What it had not sent is in the <a href="#/report">report</a>, for you to copy.{" "}
            </>
          )}
          To join again, ask an operator for a new ticket.
        </Notice>
      )}
      {peer.state === "removed" && (
        <Notice tone="waiting">
          <b>This laptop was removed from the fleet{circumstances(peer)}.</b> Keep writing: your edits are saved here.
          It asks to return by itself, and will then tell you where each edit went.
        </Notice>
      )}
      {(peer.state === "rejoining" || (peer.state === "member" && !isBack)) && (
        <Notice tone="calm">
          <b>Returning to the fleet.</b> Keep writing.{" "}
          {peer.stranded > 0 && `${count(peer.stranded, "edit")} will be put in place once this laptop has caught up.`}
        </Notice>
      )}
      {peer.waits
        .filter((wait) => !wait.problem && !isRoutine(wait) && !(wait.advice && saidByPage.value.includes(wait.advice)))
        .map(({ reason, advice }) => (
          <Notice key={reason} tone="waiting">
            <Sentence text={`${reason} ${advice}`} />
          </Notice>
        ))}
      {isBack && hasNewReports.value && route.value.path !== "/report" && (
        <Notice tone="calm">
          <b>There is a new report.</b>{" "}
          <a href="#/report">
            See what became of{" "}
            {peer.dropped >= peer.reports ? "a revoked laptop’s" : areReportsOwn.value ? "your" : "some"} edits
          </a>
        </Notice>
      )}
      {peer.reorderings > lastReorderingRead.value && route.value.path !== "/report" && (
        <Notice tone="waiting">
          <b>Some text has changed its order here, or may have.</b> <a href="#/report">See which</a>
        </Notice>
      )}
    </aside>
  );
}

/**
 * In the words that `driftline status` has too. `Notices` announces reports, until they are read. What holds in nearly
 * every outage is said only with the fleet.
 */
function PeerWarning({ topic, text }: Warning) {
  if (topic === "reports" || (topic === "carried" && route.value.path !== "/fleet")) return null;
  // An open document shows its own.
  if (topic === "conflicts" && route.value.path !== "/") return null;
  const isGrave = topic === "problem" || topic === "losses" || isFinal(status.peek()!.state);
  return (
    <Notice tone={isGrave ? "grave" : "waiting"}>
      <Sentence text={text} /> {topic === "conflicts" && <a href="#/conflicts">See the conflicts</a>}
      {topic === "revoked-edits" && route.value.path !== "/fleet" && <a href="#/fleet">See what went</a>}
      {topic === "people" && route.value.path !== "/people" && <a href="#/people">See the people</a>}
      {topic === "budget" && route.value.path !== "/link" && <a href="#/link">See the usage</a>}
      {topic === "losses" && route.value.path !== "/losses" && <a href="#/losses">See what was lost</a>}
      {topic === "collisions" && route.value.path !== "/collisions" && <a href="#/collisions">See who did what</a>}
    </Notice>
  );
}

function circumstances({ removal }: Status): string {
  if (!removal) return "";
  const reason = removal.reason ? ` (“${removal.reason}”)` : "";
  return ` by ${removal.by ?? "the fleet’s policy"} on ${utc(removal.at)}${reason}`;
}

function Notice({ tone, children }: { tone: "calm" | "waiting" | "grave"; children: ComponentChildren }) {
  return <p class={`notice ${tone}`}>{children}</p>;
}
