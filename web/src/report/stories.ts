// Why there is a report, in a paragraph for each cause.

import { count, names, utc } from "../format";
import { isFinal, status } from "../peer/status";
import type { Epoch, Report } from "../peer/types";

/** `areLatest` if the user has read earlier reports, so that these are not from an earlier removal. */
export function stories(reports: Report[], history: Epoch[], areLatest: boolean): string[] {
  const { key, state } = status.peek()!;
  const mine = history.filter(({ keys }) => keys.includes(key)).sort((a, b) => a.epoch - b.epoch);
  const expulsion = mine.findLast(({ event }) => isFinal(event));
  const removals = mine.filter(({ event }) => event === "removed").slice(areLatest ? -1 : 0);
  const revoked = [...new Set(reports.flatMap(({ author }) => author ?? []))];
  const own = isFinal(state)
    ? `${expulsion ? circumstances(expulsion) : `This laptop was ${state}`}. The fleet takes nothing more from it, but your text is below.`
    : removals.length > 0
      ? removalStory(removals)
      : "The fleet did not have these edits, most likely because this laptop was restored from an older copy.";
  return [reports.some(({ author }) => !author) ? own : [], revoked.length > 0 ? droppedStory(revoked) : []].flat();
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
