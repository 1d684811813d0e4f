// For the laptop's owner: serving the page to the site, and who may sign in.

import { useEffect, useState } from "preact/hooks";
import { utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Dialog } from "../parts/dialog";
import { useAction, useTitle } from "../parts/hooks";
import { Sentence } from "../parts/sentence";
import { ask, isOnTheLaptop, pageAddress, Problem } from "../peer/api";
import { pollAgain, repeat, usePolled } from "../peer/polling";
import { status } from "../peer/status";
import type { Device, Lan, Pairing, Person } from "../peer/types";
import { NoAnswer } from "../status/no-answer";
import "./people.css";

const pair = (name: string, read_only?: boolean) =>
  ask<Pairing>("POST", "/people", { name, read_only, address: isOnTheLaptop() ? undefined : pageAddress() }).finally(
    pollAgain,
  );

/** As the peer compares names. */
const folded = (name: string) => name.trim().normalize().toLowerCase();

export function PeoplePage() {
  const people = usePolled<Person[]>("/people", 1500);
  const lan = usePolled<Lan>("/lan", 3000);
  const [isAdding, setAdding] = useState(false);
  const [pairing, setPairing] = useState<Pairing & { known: string[] }>();
  const [removal, setRemoval] = useState<{ person: Person; device?: Device }>();
  const action = useAction();
  useTitle("People");
  if (!people || !lan) return <NoAnswer />;
  const devicesOf = (name: string) => people.find((it) => it.name === name)?.devices.map(({ id }) => id) ?? [];
  const show = (next: Pairing) => (setAdding(false), setPairing({ ...next, known: devicesOf(next.name) }));
  async function add(form: FormData) {
    const [name, role] = [String(form.get("name")), form.get("rights")];
    const known = (await ask<Person[]>("GET", "/people")).find((it) => folded(it.name) === folded(name));
    if (known && known.role !== role) {
      const [may, flag] = known.role === "read" ? ["only read", "--write"] : ["read and write", "--read-only"];
      const advice = `Give another name, or change that with \`driftline people add NAME ${flag}\`.`;
      throw new Problem("name-taken", `${known.name} is here already, and may ${may}. ${advice}`);
    }
    show(await pair(name, role === "read"));
  }
  return (
    <div class="page people">
      <div class="heading">
        <h1>People</h1>
        <button class="primary" onClick={() => setAdding(true)}>
          Add a person
        </button>
      </div>
      <Network lan={lan} />
      {action.error && <p class="error">{action.error}</p>}
      {people.length === 0 && (
        <p class="faint">
          Nobody yet. A person uses this laptop’s documents from their own tablet or phone, and writes under their own
          name.
        </p>
      )}
      {people.map((person) => (
        <section key={person.name} class="card">
          <div class="heading">
            <h2>
              {person.name} {(person.role === "read" || status.value?.read_only) && <span class="tag">read only</span>}
            </h2>
            <span class="actions">
              <button onClick={() => action.run(() => pair(person.name).then(show))}>Pair a device</button>
              <button aria-label={`Remove ${person.name}`} onClick={() => setRemoval({ person })}>
                Remove…
              </button>
            </span>
          </div>
          {person.devices.length === 0 && <p class="faint">No device is signed in.</p>}
          <ul>
            {person.devices.map((device) => (
              <li key={device.id}>
                <span>
                  {device.name} <small>since {utc(device.since)}</small>
                </span>
                <button class="quiet" onClick={() => setRemoval({ person, device })}>
                  Sign out…
                </button>
              </li>
            ))}
          </ul>
        </section>
      ))}
      {isAdding && (
        <Dialog
          title="Add a person"
          submit={{ label: "Show their code", busyLabel: "Adding…", run: add }}
          onClose={() => setAdding(false)}
        >
          <label>
            Their name or post, which the whole fleet will see
            <input name="name" autocomplete="off" maxLength={64} required />
          </label>
          <label class="choice">
            <input name="rights" type="radio" value="read" /> They may only read
          </label>
          <label class="choice">
            <input name="rights" type="radio" value="write" defaultChecked /> They may read and write
            {status.value?.read_only && ", once this laptop may"}
          </label>
        </Dialog>
      )}
      {pairing && (
        <Codes
          pairing={pairing}
          isDone={devicesOf(pairing.name).some((id) => !pairing.known.includes(id))}
          onClose={() => setPairing(undefined)}
        />
      )}
      {removal && <Removal {...removal} onClose={() => setRemoval(undefined)} />}
    </div>
  );
}

function Network({ lan: { on, address, fingerprint, authority_fingerprint, problem } }: { lan: Lan }) {
  const action = useAction();
  const error = action.error ?? problem;
  return (
    <section class="card">
      <div class="heading">
        <h2>
          <span class={`dot ${problem ? "waiting" : on ? "well" : "away"}`} /> The site’s network
        </h2>
        <button onClick={() => action.run(() => ask("PUT", "/lan", { on: !on }).then(pollAgain))}>
          {on ? "Turn off" : "Turn on"}
        </button>
      </div>
      {error && (
        <p class="error">
          <Sentence text={error} />
        </p>
      )}
      {on ? (
        <>
          <p>
            Tablets and phones find this page at <b>{address}</b>
          </p>
          <details>
            <summary>Their browsers warn at first</summary>
            <p>
              This laptop has made its own certificate. Its SHA-256 is <code>{fingerprint}</code>
            </p>
            <p>
              To end the warnings, install <a href="driftline.crt">driftline.crt</a> on the device. An iPhone or iPad
              needs that, and then a switch under Certificate Trust Settings. That file’s SHA-256 is{" "}
              <code>{authority_fingerprint}</code>
            </p>
          </details>
        </>
      ) : (
        <p class="faint">Turn it on to serve this page to tablets and phones. Only those whom you add can sign in.</p>
      )}
    </section>
  );
}

function Codes({ pairing, isDone, onClose }: { pairing: Pairing; isDone: boolean; onClose: () => void }) {
  const { name, address, is_shared, link, qr, digits } = pairing;
  // The page's own list may be from before these digits.
  const [areVoid, setVoid] = useState(false);
  const take = (all: Person[]) => setVoid(!all.some((it) => it.name === name && it.has_digits));
  useEffect(() => repeat(() => ask<Person[]>("GET", "/people").then(take, () => {}), 1500), [digits]);
  const squares = qr.flatMap((row, y) => [...row].map((square, x) => (square === "#" ? `M${x} ${y}h1v1h-1z` : "")));
  return (
    <Dialog title={isDone ? `${name} is signed in` : `Sign ${name} in`} onClose={onClose}>
      {isDone ? (
        <p role="status">Their device stays signed in until you sign it out.</p>
      ) : (
        <>
          {!is_shared && (
            <p class="notice waiting">Other devices cannot reach this laptop. Turn on the site’s network first.</p>
          )}
          <svg class="qr" role="img" aria-label="QR code" viewBox={`-4 -4 ${qr.length + 8} ${qr.length + 8}`}>
            <path d={squares.join("")} />
          </svg>
          <p>
            Scan this on their device. Or go to <b>{address}</b> there, and type
          </p>
          {areVoid ? (
            <p class="notice waiting" role="status">
              The digits no longer work. Close this, and press Pair a device for new ones.
            </p>
          ) : (
            <p class="digits-shown">{digits}</p>
          )}
          <p class="faint">This signs one device in, within ten minutes.</p>
          <CopyButton text={link} label="Copy the link" />
        </>
      )}
    </Dialog>
  );
}

function Removal({ person, device, onClose }: { person: Person; device?: Device; onClose: () => void }) {
  const path = `/people/${encodeURIComponent(person.name)}${device ? `/devices/${device.id}` : ""}`;
  const run = () => ask("DELETE", path).then(pollAgain).then(onClose);
  return (
    <Dialog
      title={device ? `Sign out ${person.name}’s ${device.name}?` : `Remove ${person.name}?`}
      submit={{ label: device ? "Sign out" : "Remove", busyLabel: "Signing out…", isGrave: true, run }}
      onClose={onClose}
    >
      <p>{device ? "It is" : "All their devices are"} signed out at once. What they wrote stays, under their name.</p>
    </Dialog>
  );
}
