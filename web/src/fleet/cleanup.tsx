import { bytes, count, duration, names, utc } from "../format";
import { Some } from "../parts/some";
import { isFinal, secondsSince, status } from "../peer/status";
import type { Blocker, Fleet } from "../peer/types";

/** Who holds up cleanup, since when, and at what cost. */
export function Cleanup({ fleet, onRemove }: { fleet: Fleet; onRemove?: (who: Blocker[]) => void }) {
  const { blockers, cost } = fleet;
  const { waits, markers_in_documents: markers, state } = status.value!;
  if (isFinal(state)) return null;
  // The council names nobody until they have had time to answer, which takes minutes on a metered link.
  const absent = fleet.members.filter((it) => it.standing === "member" && !it.in_contact).map(({ name }) => name);
  const isCouncilStuck = fleet.council.waiting_for.length > 0 || waits.some(({ what }) => what.includes("council"));
  const isWaiting = isCouncilStuck || waits.some(({ what }) => what.includes("cleanup"));
  if (isCouncilStuck || (blockers.length === 0 && (isWaiting || (markers > 0 && absent.length > 0)))) {
    return (
      <section class="card cleanup">
        <h2>
          <span class="dot waiting" /> Cleanup {isWaiting ? "is waiting" : "may have to wait"}
          {isCouncilStuck && " for the council"}
        </h2>
        <p>
          {absent.length > 0 && `Out of contact: ${names(absent)}. `}
          Editing is not affected.
        </p>
      </section>
    );
  }
  if (blockers.length === 0) {
    return (
      <section class="card cleanup">
        <h2>
          <span class="dot well" /> Nobody is holding up cleanup
        </h2>
      </section>
    );
  }
  const longestFirst = blockers.toSorted((a, b) => a.since - b.since);
  const sites = [...Map.groupBy(longestFirst, ({ site }) => site)];
  return (
    <section class="card cleanup">
      <h2>
        <span class="dot waiting" /> Cleanup is waiting for {count(blockers.length, "member")} at{" "}
        {sites.length === 1 ? sites[0][0] : count(sites.length, "site")}
      </h2>
      <p>
        Until they catch up or are removed, this laptop keeps about {bytes(cost.bytes)} more. Editing is not affected.
      </p>
      <Some of={sites} first={3}>
        {(shown) => (
          <ul>
            {shown.map(([site, group]) => {
              const who = group.map(({ name }) => name);
              const { since, removal_at } = group[0];
              return (
                <li key={site}>
                  <span>
                    <b>{site}</b> <span class="faint">{names(who)}</span>
                  </span>
                  <span>
                    for {duration(secondsSince(since))}{" "}
                    <span class="faint">
                      since {utc(since)}
                      {removal_at !== null && `; to be removed on ${utc(removal_at)}`}
                    </span>
                  </span>
                  {onRemove && (
                    <button aria-label={`Remove ${site}`} onClick={() => onRemove(group)}>
                      Remove…
                    </button>
                  )}
                </li>
              );
            })}
          </ul>
        )}
      </Some>
    </section>
  );
}
