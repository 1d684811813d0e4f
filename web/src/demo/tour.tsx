// The guided page of `driftline demo`: two real peers side by side, and the link between them.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { count, number } from "../format";
import { Empty } from "../parts/empty";
import { useAction } from "../parts/hooks";
import { repeat } from "../peer/polling";
import { docLink } from "../route";
import { browserStore, Shelf } from "../storage";
import icon from "../style/icon.svg";
import { command, demo, look, sides, type Site } from "./control";
import { beginPlan, planName, watchPressure } from "./plan";
import { stepFor, type StepName, STEPS, STORY } from "./steps";

interface Progress {
  /** A token of the fleet that this is about. The next demo is served from the same address. */
  fleet: string | null;
  round: number;
  step: StepName;
  /** The identity of this round's plan, once that is known. */
  plan?: string;
}

const shelf = new Shelf<Progress>(browserStore(), "driftline.tour.");

export function Tour() {
  useEffect(() => repeat(look, 500), []);
  if (demo.value) return <Guide {...sides(demo.value)} />;
  return <Empty title="Waiting for the demo">If this stays, open the address that the demo printed.</Empty>;
}

/** It outlasts a reload. */
function useProgress(fleet: string | null, ship: Site): [Progress, (next: Partial<Progress>) => void] {
  const [reached, setReached] = useState<Progress>(() => {
    const stored = shelf.get("progress");
    return stored?.fleet === fleet ? stored : { fleet, round: 1, step: "together" };
  });
  const progress = { ...reached, step: stepFor(reached.step, ship) };
  useLayoutEffect(() => {
    shelf.put("progress", progress);
    if (progress.step !== reached.step) setReached(progress);
  }, [progress.step, reached]);
  return [progress, (next) => setReached((last) => ({ ...last, ...next }))];
}

function Guide({ station, ship }: { station: Site; ship: Site }) {
  const [{ step: name, round, plan }, goTo] = useProgress(station.peers[0].token, ship);
  const action = useAction();
  const [step, doc] = [STEPS[name], plan ?? planName(round)];
  const waitingFor = step.waitingFor?.({ doc, station, ship });
  const begin = async (round: number) => goTo({ step: "together", ...(await beginPlan(round, station)) });
  useLayoutEffect(() => void (plan ?? action.run(() => begin(round))), []);
  useEffect(() => {
    if (name === "conflict") return watchPressure(doc, station, () => goTo({ step: "settled" }));
  }, [name, doc]);
  async function next() {
    if (!step.act) return begin(round + 1);
    const next = await step.act({ doc, station, ship });
    if (next) goTo({ step: next });
  }
  const toggleLink = () => (name === "together" ? next() : command(ship, ship.cut ? "restore" : "cut"));
  return (
    <main class="tour">
      <header class="guide">
        <img src={icon} alt="Driftline" />
        <div aria-live="polite">
          <h1>
            {step.title}{" "}
            {STORY.includes(name) && (
              <small>
                {STORY.indexOf(name) + 1} of {STORY.length}
              </small>
            )}
          </h1>
          <p>{step.text}</p>
        </div>
        <div class="next">
          <button
            class="primary"
            aria-disabled={action.isBusy || !!waitingFor}
            onClick={() => waitingFor || action.run(next)}
          >
            {step.button}
          </button>
          <small class={action.error ? "error" : ""} role="status">
            {action.error ?? (action.isBusy ? "Working…" : waitingFor)}
          </small>
        </div>
      </header>
      <Laptop site={station} role="The station" step={name} page={step.pages?.station ?? docLink(doc)} />
      <Link ship={ship} toggle={() => action.run(toggleLink)} />
      <Laptop site={ship} role="The ship" step={name} page={step.pages?.ship ?? docLink(doc)} />
    </main>
  );
}

function Laptop({ site, role, step, page }: { site: Site; role: string; step: StepName; page: string }) {
  const [{ url, token, markers }] = site.peers;
  const frame = useRef<HTMLIFrameElement>(null);
  const signIn = useRef(`${url}/#${new URLSearchParams({ token: token!, to: page.slice(1) })}`).current;
  const [isLoaded, setLoaded] = useState(false);
  // The visitor may have wandered off on this laptop, so every step turns it to its page.
  useEffect(
    () => void (isLoaded && frame.current!.contentWindow!.location.replace(`${url}/${page}`)),
    [step, page, isLoaded],
  );
  // On a phone the ship's laptop is more than a screen below the button.
  useEffect(() => void (page === "#/report" && frame.current!.scrollIntoView({ block: "nearest" })), [page]);
  return (
    <section class="laptop">
      <div class="heading">
        <h2>
          {role} {site.removed && <span class="tag">removed</span>}
        </h2>
        <span class={`tag ${markers ? "held" : ""}`}>{count(markers ?? 0, "marker")}</span>
      </div>
      <iframe title={role} ref={frame} src={signIn} onLoad={() => setLoaded(true)} allow="clipboard-write" />
    </section>
  );
}

function Link({ ship, toggle }: { ship: Site; toggle: () => void }) {
  return (
    <div class={`link ${ship.cut ? "cut" : ""}`}>
      <b>{ship.cut ? "Link cut" : "Satellite"}</b>
      <hr />
      <small>
        <span>{number(ship.kbit)} kbit/s</span> <span>{number(ship.rtt_ms)} ms</span>
      </small>
      <button class="quiet" aria-label={ship.cut ? "Restore the link" : "Cut the link"} onClick={toggle}>
        {ship.cut ? "Restore" : "Cut"}
      </button>
    </div>
  );
}
