// The document that the tour's story is about. Its visitor may type in it at any time.

import { askAt, docPath, freshId, Problem } from "../peer/api";
import { repeat } from "../peer/polling";
import type { Conflict, Created, Patch, Snapshot } from "../peer/types";
import { countCodePoints } from "../sync/positions";
import type { Site } from "./control";

const LAUNCH = "- Launch the glider from the ice edge at 14:00.\n";
const PUMP = "- Set the fuel pump to ";
const PLAN = `# Today\n\n${PUMP}45 psi.\n- Read the tide gauge at 08:00.\n${LAUNCH}- Radio check at 20:00.\n`;
const NOTE = "- The glider’s battery is flat.\n";

/** That line, however it has been changed, as long as something of it is left. */
const LAUNCH_LINES = ["Launch", "glider", "ice edge", "14:00"].map((words) => new RegExp(`^.*${words}.*\\n?`, "m"));

const PATIENCE_MS = 30_000;

/** Each round of the tour has a new one, so the last round's typing stays as it is. */
export const planName = (round: number) => (round === 1 ? "plans/today.md" : `plans/day-${round}.md`);

/**
 * Passes over the plans that a tour in another browser has used. Returns the identity, which still leads to the plan if
 * the visitor renames or deletes it.
 */
export async function beginPlan(round: number, station: Site): Promise<{ round: number; plan: string }> {
  const { identity } = await askAt<Created>(station.peers[0], "PUT", docPath(planName(round)));
  if ((await textAt(identity, station)).includes(NOTE)) return beginPlan(round + 1, station);
  await writePlan(identity, station);
  return { round, plan: identity };
}

/** Makes sure that the plan has the line which the tour will take out. */
async function writePlan(doc: string, station: Site): Promise<void> {
  await edit(doc, station, (text) => (findLaunch(text) ? [] : [lineAt(text, text.length, text ? LAUNCH : PLAN)]));
}

/** And that the ship has it too. */
export async function sharePlan(doc: string, station: Site, ship: Site): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline;) {
    await writePlan(doc, station);
    const [ashore, aboard] = await Promise.all([station, ship].map((site) => launchAt(doc, site)));
    if (ashore !== undefined && ashore === aboard) return;
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
  throw new Problem("busy", "The plan has not reached the ship. Is the station’s link cut?");
}

/**
 * The station deletes a line, unless the visitor has, while the ship adds one right under it and another elsewhere.
 * Each also corrects one digit of the pressure. False if the visitor has changed that, or deleted the line on the ship.
 */
export async function disagree(doc: string, station: Site, ship: Site): Promise<boolean> {
  const texts = await Promise.all([station, ship].map((site) => textAt(doc, site)));
  if (!texts.every((text) => text.includes(`${PUMP}45 `))) return false;
  const isNoted = await edit(doc, ship, (text) => {
    const line = findLaunch(text);
    return line ? [lineAt(text, line.index + line[0].length, NOTE)] : [];
  });
  if (!isNoted) return false;
  await edit(doc, ship, (text) => [
    lineAt(text, text.endsWith(NOTE) ? 0 : text.length, "- Two humpbacks off the port bow.\n"),
  ]);
  await edit(doc, station, (text) => {
    const line = findLaunch(text);
    return line ? [[countCodePoints(text.slice(0, line.index)), countCodePoints(line[0]), ""]] : [];
  });
  await edit(doc, ship, (text) => correctPressure(text, 0, "5"));
  await edit(doc, station, (text) => correctPressure(text, 1, "8"));
  return true;
}

/** With the station's wording, unless the visitor has settled it already. */
export async function settlePressure(doc: string, station: Site): Promise<void> {
  const [peer] = station.peers;
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline;) {
    const conflict = await pressureConflict(doc, station);
    if (!conflict) return;
    const side = conflict.sides.find(({ author, partial }) => author === peer.name && !partial);
    if (side) return askAt(peer, "POST", `/conflicts/${conflict.id}/settle`, { text: side.text });
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
  throw new Problem("busy", "The station’s wording has not come. Settle the conflict on either laptop.");
}

/** Calls `onSettled` once the visitor has settled the conflict, or mended the number. Returns how to stop. */
export function watchPressure(doc: string, station: Site, onSettled: () => void): () => void {
  let [wasShown, isWanted] = [false, true];
  async function look() {
    if (await pressureConflict(doc, station)) wasShown = true;
    else if ((wasShown || !(await textAt(doc, station)).includes(`${PUMP}58 `)) && isWanted) onSettled();
  }
  const stop = repeat(() => look().catch(() => {}), 500);
  return () => ((isWanted = false), stop());
}

async function pressureConflict(doc: string, { peers: [peer] }: Site): Promise<Conflict | undefined> {
  const conflicts = await askAt<Conflict[]>(peer, "GET", `/conflicts?${new URLSearchParams({ doc })}`);
  return conflicts.find(({ text }) => text.includes("58"));
}

async function textAt(doc: string, { peers: [peer] }: Site): Promise<string> {
  return (await askAt<Snapshot>(peer, "GET", docPath(doc))).text;
}

function correctPressure(text: string, digit: number, to: string): Patch[] {
  const line = text.indexOf(`${PUMP}45 `);
  return line < 0 ? [] : [[countCodePoints(text.slice(0, line)) + PUMP.length + digit, 1, to]];
}

function findLaunch(text: string): RegExpExecArray | undefined {
  return LAUNCH_LINES.map((line) => line.exec(text)).find((match) => match !== null);
}

async function launchAt(doc: string, site: Site): Promise<string | undefined> {
  return findLaunch(await textAt(doc, site).catch(() => ""))?.[0];
}

/** Inserts `line` on a line of its own. */
function lineAt(text: string, offset: number, line: string): Patch {
  const before = text.slice(0, offset);
  return [countCodePoints(before), 0, /[^\n]$/.test(before) ? `\n${line}` : line];
}

/** False if `change` finds nothing to do. */
async function edit(doc: string, { peers: [peer] }: Site, change: (text: string) => Patch[]): Promise<boolean> {
  const { text, version } = await askAt<Snapshot>(peer, "GET", docPath(doc));
  const patches = change(text);
  if (patches.length > 0) await askAt(peer, "POST", `${docPath(doc)}/edits`, { id: freshId(), base: version, patches });
  return patches.length > 0;
}
