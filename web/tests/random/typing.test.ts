// The page's sync code against real peers, at random. Many runs share a fleet, each with a checklist of its own, while
// the ship is killed, cut off, removed and let back in. `RUNS` says how many, and `FIRST` is the first seed. A seed
// fixes a run's draws but not its timing, so a failure prints what went wrong and may not come again.

import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { Chance } from "../support/chance";
import { stationAndShip } from "../support/fleet";
import { Run } from "./run";

const RUNS = Number(process.env.RUNS ?? 50);
const FIRST = Number(process.env.FIRST ?? 1);
const RUNS_PER_FLEET = 100;

const counts: Record<string, number> = {};
const count = (what: string) => void (counts[what] = (counts[what] ?? 0) + 1);
afterAll(() => void process.stdout.write(`${JSON.stringify(counts, Object.keys(counts).sort(), 2)}\n`));

const firsts = Array.from({ length: Math.ceil(RUNS / RUNS_PER_FLEET) }, (_, fleet) => FIRST + fleet * RUNS_PER_FLEET);

test.each(firsts)("all typing ends up between its own neighbours or listed, once, from seed %i", async (first) => {
  const { station, ship, link } = await stationAndShip();
  const chance = new Chance(first);
  const length = Math.min(RUNS_PER_FLEET, FIRST + RUNS - first);
  const runs = Array.from({ length }, (_, index) => new Run(first + index, station, ship, count));
  onTestFinished(() => runs.forEach((run) => run.end()));
  const failures = new Map<Run, string>();
  async function inEachRun(step: (run: Run) => Promise<void>) {
    const sound = runs.filter((run) => !failures.has(run));
    const fail = (run: Run, { message, actual, expected }: Error & { actual?: unknown; expected?: unknown }) =>
      failures.set(run, `seed ${run.seed}: ${message} ${JSON.stringify({ actual, expected })}`);
    await Promise.all(sound.map((run) => step(run).catch((error) => fail(run, error))));
  }

  async function restarts() {
    for (let kills = 0; kills < 3; kills++) {
      await sleep(500 + chance.below(3000));
      await ship.kill();
      await sleep(chance.below(600));
      await ship.start();
      count("restarts");
    }
  }
  async function absence() {
    await sleep(2000 + chance.below(3000));
    link.isCut = true;
    await sleep(1000);
    await station.command("remove", "bo");
    const { checkpoint, epoch } = await station.status();
    await expect.poll(async () => (await station.status()).stable).toBeGreaterThan(checkpoint);
    link.isCut = false;
    await expect.poll(async () => (await ship.status()).epoch).toBeGreaterThan(epoch);
    await expect.poll(() => ship.status()).toMatchObject({ state: "member", stranded: 0 });
    count("removals");
    await sleep(1000);
  }

  await inEachRun((run) => run.begin());
  let isOver = false;
  const faults = Promise.all([restarts(), absence()]).finally(() => (isOver = true));
  await Promise.all([faults, inEachRun((run) => run.play(() => isOver))]);
  await inEachRun((run) => run.judge());
  runs.forEach((run) => count(failures.has(run) ? "runs failed" : "runs passed"));
  expect([...failures.values()]).toEqual([]);
});
