// This peer's links, and the roster's history.

import { bytes, names, number, utc } from "../format";
import { Some } from "../parts/some";
import type { Epoch, Link } from "../peer/types";

export function Links({ links }: { links: Link[] }) {
  const distantFirst = links.toSorted((a, b) => Number(a.local) - Number(b.local) || a.name.localeCompare(b.name));
  const table = (shown: Link[]) => (
    <table>
      <thead>
        <tr>
          <th>To</th>
          <th>Round trip</th>
          <th>Sent</th>
          <th>Received</th>
        </tr>
      </thead>
      <tbody>
        {shown.map((link) => (
          <tr key={link.name}>
            <td>
              <span class={`dot ${link.alive ? "well" : "away"}`} /> {link.name}{" "}
              <span class="faint">{link.local ? "this site" : link.site}</span>
            </td>
            <td>{link.alive ? `${number(link.rtt_ms)} ms` : "stalled"}</td>
            <td>{bytes(link.sent_bytes)}</td>
            <td>{bytes(link.received_bytes)}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
  return (
    <section class="card">
      <h2>This laptop’s links</h2>
      {links.length === 0 ? (
        <p class="faint">None at the moment.</p>
      ) : (
        <Some of={distantFirst} first={6}>
          {table}
        </Some>
      )}
    </section>
  );
}

export function History({ epochs }: { epochs: Epoch[] }) {
  return (
    <section class="card">
      <h2>Epochs</h2>
      <Some of={epochs.toSorted((a, b) => b.epoch - a.epoch)} first={5}>
        {(shown) => (
          <ol class="epochs">
            {shown.map((epoch) => (
              <li>
                <span class="tag">{epoch.epoch}</span>
                <span>
                  {describe(epoch)}
                  <small>{utc(epoch.at)}</small>
                </span>
              </li>
            ))}
          </ol>
        )}
      </Some>
    </section>
  );
}

function describe({ event, by, reason, names: who }: Epoch): string {
  if (event === "founded") return `${names(who)} founded the fleet`;
  if (event === "replaced") return `${names(who)} went on from another folder`;
  if (event === "joined" || event === "returned") return `${names(who)} ${event}`;
  return `${by ?? "The fleet’s policy"} ${event} ${names(who)}${reason ? `: “${reason}”` : ""}`;
}
