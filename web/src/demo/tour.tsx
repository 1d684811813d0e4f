// The guided page of `driftline demo`: two real peers side by side, and the link between them.

import { useEffect, useRef, useState } from "preact/hooks";
import { count, number } from "../format";
import { Empty } from "../parts/empty";
import { useAction } from "../parts/hooks";
import { usePolled } from "../peer/polling";
import icon from "../style/icon.svg";
import { command, type Demo, sides, type Site, writePlan } from "./control";
import { stepFor, STEPS } from "./steps";

export function Tour() {
  const demo = usePolled<Demo>("/demo", 500);
  if (demo) return <Guide {...sides(demo)} />;
  return <Empty title="Waiting for the demo">If this stays, open the address that the demo printed.</Empty>;
}

function Guide({ station, ship }: { station: Site; ship: Site }) {
  const [index, setIndex] = useState(() => stepFor(ship));
  const action = useAction();
  const step = STEPS[index];
  const waitingFor = step.waitingFor?.(station, ship);
  useEffect(() => void (index === 0 && action.run(() => writePlan(station))), []);
  const next = () => action.run(() => step.act(station, ship).then(() => setIndex((index + 1) % STEPS.length)));
  return (
    <main class="tour">
      <header class="guide">
        <img src={icon} alt="Driftline" />
        <div aria-live="polite">
          <h1>
            {step.title}{" "}
            <small>
              {index + 1} of {STEPS.length}
            </small>
          </h1>
          <p>{step.text}</p>
        </div>
        <div class="next">
          <button class="primary" aria-disabled={action.isBusy} onClick={next}>
            {step.button}
          </button>
          <small class={action.error ? "error" : ""} role="status">
            {action.error ?? (action.isBusy ? "Working…" : waitingFor)}
          </small>
        </div>
      </header>
      <Laptop site={station} role="The station" page={step.station} />
      <Link ship={ship} />
      <Laptop site={ship} role="The ship" page={step.ship} />
    </main>
  );
}

function Laptop({ site, role, page }: { site: Site; role: string; page: string }) {
  const [{ url, token, markers }] = site.peers;
  const firstPage = useRef(page).current;
  const hasMoved = useRef(false);
  hasMoved.current ||= page !== firstPage;
  const fragment = hasMoved.current ? page : `#${new URLSearchParams({ token: token!, to: page.slice(1) })}`;
  return (
    <section class="laptop">
      <div class="heading">
        <h2>
          {role} {site.removed && <span class="tag">removed</span>}
        </h2>
        <span class={`tag ${markers ? "held" : ""}`}>{count(markers ?? 0, "marker")}</span>
      </div>
      <iframe title={role} src={`${url}/${fragment}`} allow="clipboard-write" />
    </section>
  );
}

function Link({ ship }: { ship: Site }) {
  const action = useAction();
  const toggle = () => action.run(() => command(ship, !ship.cut ? "cut" : ship.removed ? "return" : "restore"));
  return (
    <div class={`link ${ship.cut ? "cut" : ""}`}>
      <b>{ship.cut ? "Link cut" : "Satellite"}</b>
      <hr />
      <small>
        {number(ship.kbit)} kbit/s
        <br />
        {number(ship.rtt_ms)} ms
      </small>
      <button class="quiet" aria-label={ship.cut ? "Restore the link" : "Cut the link"} onClick={toggle}>
        {ship.cut ? "Restore" : "Cut"}
      </button>
    </div>
  );
}
