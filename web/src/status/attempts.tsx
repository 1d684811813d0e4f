// Why there is no contact: each address that the peer tries, and what happens there.

import { ago } from "../format";
import { secondsSince, status } from "../peer/status";

export function Attempts() {
  const attempts = status.value?.attempts ?? [];
  if (attempts.length === 0) return null;
  return (
    <section class="card waits">
      <h2>Addresses tried</h2>
      <ul>
        {attempts.map(({ name, address, carrier, at, outcome }) => (
          <li key={`${name} ${carrier} ${address}`}>
            <b>{name}</b> at {carrier.toUpperCase()} <code>{address}</code>: {outcome}.{" "}
            <span class="faint">Tried {ago(secondsSince(at))}.</span>
          </li>
        ))}
      </ul>
    </section>
  );
}
