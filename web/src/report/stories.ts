// Why there is a report, in a paragraph for each cause.

import { count, names, utc } from "../format";
import { isFinal, status } from "../peer/status";
import type { Epoch, Report } from "../peer/types";

const CAUSES = {
  revocation:
    "You wrote in or beside the text of a laptop that was then revoked. That text has been taken out, and yours has been fitted into what is left.",
  "old-copy":
    "The fleet had gone on without these edits, most likely because this laptop was restored from an older copy.",
  damage: "This laptop’s disk was damaged, so these edits had to be put in place again.",
  "write-off":
    "Some edits were on no disk any longer, and the fleet wrote them off. These were among them, or were written beside them.",
  "give-up": "An operator gave up a damaged document before these edits to it had reached the fleet.",
  waited: "You wrote in or beside text that had to be put in place again, and your edits went with it.",
  unknown:
    "The fleet did not have these edits at first. An earlier version of Driftline reported on them, and did not note why.",
};

/** `areLatest` if the user has read earlier reports, so that these are not from an earlier removal. */
export function stories(reports: Report[], history: Epoch[], areLatest: boolean): string[] {
  const { key, state } = status.peek()!;
  const mine = history.filter(({ keys }) => keys.includes(key)).sort((a, b) => a.epoch - b.epoch);
  const expulsion = mine.findLast(({ event }) => isFinal(event));
  const removals = mine.filter(({ event }) => event === "removed").slice(areLatest ? -1 : 0);
  const revoked = [...new Set(reports.flatMap(({ author }) => author ?? []))];
  function storyOf(cause: Report["cause"]): string {
    if (cause === "removal") return removalStory(removals);
    if (cause !== "expulsion") return CAUSES[cause];
    const how = expulsion ? circumstances(expulsion) : `This laptop was ${isFinal(state) ? state : "shut out"}`;
    return `${how}. The fleet takes nothing more from it, but your text is below.`;
  }
  const causes = new Set(reports.filter(({ author }) => !author).map(({ cause }) => cause));
  return [...(revoked.length > 0 ? [droppedStory(revoked)] : []), ...Array.from(causes, storyOf)];
}

function removalStory(removals: Epoch[]): string {
  const times = removals.length > 1 ? ` ${count(removals.length, "time")}, last on ${utc(removals.at(-1)!.at)}` : "";
  const how = removals.length === 1 ? circumstances(removals[0]) : `This laptop has been removed${times}`;
  return `${how}, so the fleet went on without waiting for it. What you wrote meanwhile was kept here, and has been fitted into the documents as they are now.`;
}

function droppedStory(revoked: string[]): string {
  return `An operator has revoked ${names(revoked)}, and the fleet takes nothing more that was written there. This laptop had some of it, and may have the only copy, so it is kept below.`;
}

function circumstances({ at, by, event, reason }: Epoch): string {
  return `On ${utc(at)}, ${by ?? "the fleet’s policy"} ${event} this laptop${reason ? ` (“${reason}”)` : ""}`;
}
