// The demo's fleet, and what the tour does to it. Edits go through the two peers' ordinary API.

import { type Address, ask, askAt, docPath, freshId } from "../peer/api";
import type { Patch, Snapshot, Status } from "../peer/types";
import { countCodePoints } from "../sync/positions";

export interface Site {
  name: string;
  ship: boolean;
  kbit: number;
  rtt_ms: number;
  cut: boolean;
  removed: boolean;
  peers: (Address & { name: string; state: Status["state"] | null; markers: number | null })[];
}

export interface Demo {
  sites: Site[];
}

export const DOC = "plans/today.md";

const CANCELLED = "- Launch the glider from the ice edge at 14:00.\n";
const PLAN = `# Today\n\n- Read the tide gauge at 08:00.\n${CANCELLED}- Radio check at 20:00.\n`;

export function sides({ sites }: Demo): { station: Site; ship: Site } {
  return { station: sites.find(({ ship }) => !ship)!, ship: sites.find(({ ship }) => ship)! };
}

export function command(site: Site, verb: "cut" | "restore" | "remove" | "return"): Promise<Demo> {
  return ask("POST", `/demo/sites/${encodeURIComponent(site.name)}/${verb}`);
}

/** Makes sure that the plan has the line which the tour will take out. */
export async function writePlan(station: Site): Promise<void> {
  await askAt(station.peers[0], "PUT", docPath(DOC));
  await edit(station, (text) =>
    text.includes(CANCELLED) ? [] : [[countCodePoints(text), 0, text ? CANCELLED : PLAN]],
  );
}

/** Waits a few seconds at most: the tour works without it, only with less to show. */
export async function awaitPlan(ship: Site): Promise<void> {
  for (let tries = 0; tries < 100; tries++) {
    const snapshot = await askAt<Snapshot>(ship.peers[0], "GET", docPath(DOC)).catch(() => undefined);
    if (snapshot?.text.includes(CANCELLED)) return;
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
}

/** The station deletes a line, while the ship adds to that very line and writes another. */
export async function disagree(station: Site, ship: Site): Promise<void> {
  await edit(station, (text) => atCancelled(text, (position) => [position, CANCELLED.length, ""]));
  await edit(ship, (text) => [[countCodePoints(text), 0, "- Two humpbacks off the port bow.\n"]]);
  const note = "- The glider’s battery is flat.\n";
  await edit(ship, (text) => atCancelled(text, (position) => [position + CANCELLED.length, 0, note]));
}

function atCancelled(text: string, patch: (position: number) => Patch): Patch[] {
  const offset = text.indexOf(CANCELLED);
  return offset < 0 ? [] : [patch(countCodePoints(text.slice(0, offset)))];
}

async function edit({ peers: [peer] }: Site, change: (text: string) => Patch[]): Promise<void> {
  const { text, version } = await askAt<Snapshot>(peer, "GET", docPath(DOC));
  const patches = change(text);
  if (patches.length > 0) await askAt(peer, "POST", `${docPath(DOC)}/edits`, { id: freshId(), base: version, patches });
}
