// The tour's story. Each step says what to look at, and its button leads on. The visitor can also work the link, here
// or in the terminal, so the ship's state has the last word on which step is shown.

import { command, type Site } from "./control";
import { disagree, settlePressure, sharePlan } from "./plan";

export type StepName =
  "together" | "apart" | "waiting" | "removed" | "returning" | "conflict" | "settled" | "report" | "astray";

export interface Stage {
  doc: string;
  station: Site;
  ship: Site;
}

export interface Step {
  title: string;
  text: string;
  /** The page that each laptop is turned to, if not the plan. */
  pages?: { station?: string; ship?: string };
  button: string;
  /** Returns the next step, unless that is left to `overtakenBy`. Without it, the button begins a new round. */
  act?: (stage: Stage) => Promise<StepName | void>;
  /** What has yet to happen before the button can be pressed. */
  waitingFor?: (stage: Stage) => string | false;
  /** The step to show instead, if this one's words are no longer true of the ship. */
  overtakenBy?: (ship: Site) => StepName | false;
}

function awaitingShip({ ship }: Stage): string | false {
  if (ship.cut) return "Restore the link to go on.";
  return (ship.removed || ship.peers.some(({ state }) => state !== "member")) && "The ship is catching up…";
}

export const STEPS: Record<StepName, Step> = {
  together: {
    title: "Two laptops, one document",
    text: "These are real peers, with no server between them. Type on either side, and watch the line at the bottom: saved on this laptop, reached another site, held by everyone.",
    button: "Cut the ship’s link",
    act: ({ doc, station, ship }) => sharePlan(doc, station, ship).then(() => command(ship, "cut")),
    overtakenBy: (ship) => ship.cut && "apart",
  },
  apart: {
    title: "The ship is offline, and nobody stops writing",
    text: "Each edit is safe on its own laptop. Now let the two sides disagree: the station deletes the glider’s launch, while the ship adds a note just under it. Both correct the pump’s pressure, too.",
    button: "Make those edits",
    act: async ({ doc, station, ship }) => ((await disagree(doc, station, ship)) ? "waiting" : "astray"),
    overtakenBy: (ship) => (ship.removed ? "astray" : !ship.cut && "together"),
  },
  waiting: {
    title: "Cleanup waits for the ship",
    text: "The deleted line left markers, because the ship may still be writing next to it. Every laptop keeps them until the ship is heard from. If that could take months, an operator removes it.",
    button: "Remove the ship",
    act: ({ ship }) => command(ship, "remove"),
    overtakenBy: (ship) => (ship.removed ? "removed" : !ship.cut && "astray"),
  },
  removed: {
    title: "The fleet moves on",
    text: "With the ship out of the roster, the markers go. The place where the ship wrote its note no longer exists anywhere but on board.",
    pages: { station: "#/fleet?details" },
    button: "Bring the ship back",
    act: ({ ship }) => command(ship, "return"),
    waitingFor: ({ station }) => station.peers[0].markers !== 0 && "The markers are about to go…",
    overtakenBy: (ship) => !ship.cut && "returning",
  },
  returning: {
    title: "The ship returns",
    text: "It learns that it was removed, is let in again, and catches up. Then its edits are fitted into the text as it is now, and both sides agree again.",
    button: "Look at the pressure",
    act: async () => "conflict",
    waitingFor: awaitingShip,
  },
  conflict: {
    title: "Nobody wrote 58",
    text: "The ship made it 55 psi and the station 48, and a merge keeps both keystrokes. So every reader is shown a conflict, with both wordings. Choose one on either laptop, or press the button.",
    button: "Settle it as the station had it",
    act: ({ doc, station }) => settlePressure(doc, station).then(() => "settled"),
  },
  settled: {
    title: "One choice settles it for everyone in contact",
    text: "The choice travels like any edit, and the warning goes with it. Had both sides made the same choice while they were apart, it would still stand only once.",
    button: "Show the ship’s report",
    act: async () => "report",
    waitingFor: awaitingShip,
  },
  report: {
    title: "Nothing is lost silently",
    text: "The ship’s user is told what happened, which edits kept their place, and which had to move. That is the whole idea.",
    pages: { ship: "#/report" },
    button: "Start again",
    waitingFor: awaitingShip,
  },
  astray: {
    title: "You have taken the story another way",
    text: "Whatever either side writes is merged once the ship is in contact. To see a note outlive the line that it was written under, start again with a new plan.",
    button: "Start again",
    waitingFor: awaitingShip,
  },
};

/** The numbered ones. */
export const STORY = Object.keys(STEPS).filter((name) => name !== "astray");

export function stepFor(name: StepName, ship: Site): StepName {
  const next = STEPS[name].overtakenBy?.(ship);
  return next ? stepFor(next, ship) : name;
}
