// The tour's story. Each step says what to look at, and its button leads to the next.

import { docLink } from "../route";
import { awaitPlan, command, disagree, DOC, type Site, writePlan } from "./control";

export interface Step {
  title: string;
  text: string;
  /** The page that each laptop is turned to. */
  station: string;
  ship: string;
  button: string;
  act: (station: Site, ship: Site) => Promise<unknown>;
  /** What has yet to happen before the next step has something to show. */
  waitingFor?: (station: Site, ship: Site) => string | false;
}

const PLAN = docLink(DOC);

export const STEPS: Step[] = [
  {
    title: "Two laptops, one document",
    text: "These are real peers, with no server between them. Type on either side, and watch the line at the bottom: saved on this laptop, reached another site, held by everyone.",
    station: PLAN,
    ship: PLAN,
    button: "Cut the ship’s link",
    act: (_station, ship) => awaitPlan(ship).then(() => command(ship, "cut")),
  },
  {
    title: "The ship is offline, and nobody stops writing",
    text: "Each edit is safe on its own laptop. Now let the two sides disagree: the station deletes the glider’s launch, while the ship adds a note just under it.",
    station: PLAN,
    ship: PLAN,
    button: "Make those edits",
    act: disagree,
  },
  {
    title: "Cleanup waits for the ship",
    text: "The deleted line left markers, because the ship may still be writing next to it. Every laptop keeps them until the ship is heard from. If that could take months, an operator removes it.",
    station: PLAN,
    ship: PLAN,
    button: "Remove the ship",
    act: (_station, ship) => command(ship, "remove"),
  },
  {
    title: "The fleet moves on",
    text: "With the ship out of the roster, the markers go. The place where the ship wrote its note no longer exists anywhere but on board.",
    station: "#/fleet",
    ship: PLAN,
    button: "Bring the ship back",
    act: (_station, ship) => command(ship, "return"),
    waitingFor: (station) => station.peers[0].markers !== 0 && "The markers are about to go…",
  },
  {
    title: "The ship returns",
    text: "It learns that it was removed, is let in again, and catches up. Then its edits are fitted into the text as it is now, and both sides agree again.",
    station: PLAN,
    ship: PLAN,
    button: "Show the ship’s report",
    act: async () => {},
    waitingFor: (_station, ship) => (ship.removed || ship.peers[0].state !== "member") && "The ship is catching up…",
  },
  {
    title: "Nothing is lost silently",
    text: "The ship’s user is told what happened, which edits kept their place, and which had to move. That is the whole idea.",
    station: PLAN,
    ship: "#/report",
    button: "Start again",
    act: writePlan,
  },
];

/** After a reload, the tour picks up where the fleet is. */
export function stepFor(ship: Site): number {
  return ship.removed ? 3 : ship.cut ? 1 : 0;
}
