// A tile for each site and a dot for each member, troubled sites first, so that 600 peers fit on a screen or two.

import { useState } from "preact/hooks";
import { ago, number } from "../format";
import { Dialog } from "../parts/dialog";
import { Some } from "../parts/some";
import { usePolled } from "../peer/polling";
import { secondsSince, status } from "../peer/status";
import type { Fleet, Member, ParcelSite } from "../peer/types";
import { type Leaving, WAYS_OUT } from "./dialogs";
import { versionOf } from "./versions";

/** From the most to the least in need of a look. */
const CONDITIONS = { waiting: "holds up cleanup", away: "out of contact", out: "out of the fleet", well: "in contact" };
type Condition = keyof typeof CONDITIONS;
const ORDER = Object.keys(CONDITIONS) as Condition[];

interface Props {
  fleet: Fleet;
  onLeave?: (leaving: Leaving) => void;
}

export function Sites({ fleet, onLeave }: Props) {
  const [filter, setFilter] = useState("");
  const [opened, setOpened] = useState<string>();
  const byParcel = new Map(usePolled<ParcelSite[]>("/parcels", 5000)?.map(({ site, heard }) => [site, heard]));
  const blockers = new Set(fleet.blockers.map(({ key }) => key));
  const condition = ({ key, standing, in_contact }: Member): Condition =>
    standing !== "member" ? "out" : blockers.has(key) ? "waiting" : in_contact ? "well" : "away";
  // One closed laptop does not put its site out of contact.
  const siteCondition = (members: Member[]) =>
    (["waiting", "well", "away", "out"] as const).find((each) => members.map(condition).includes(each))!;
  const rank = (members: Member[]) => ORDER.indexOf(siteCondition(members));
  const bySite = Map.groupBy(fleet.members, ({ site }) => site);
  const inFleet = [...bySite.values()].filter((members) => members.some(({ standing }) => standing === "member"));
  const reached = inFleet.filter((members) => members.some((it) => it.standing === "member" && it.in_contact));
  const isWanted = ({ name, site }: Member) => `${site} ${name}`.toLowerCase().includes(filter.trim().toLowerCase());
  const sites = [...bySite]
    .filter(([, members]) => members.some(isWanted))
    .sort(([a, ofA], [b, ofB]) => rank(ofA) - rank(ofB) || a.localeCompare(b, "en", { numeric: true }));

  return (
    <section class="card">
      <div class="heading">
        <h2>
          Sites{" "}
          <small>
            {number(reached.length)} of {number(inFleet.length)} in contact
          </small>
        </h2>
        <ul class="key">
          {ORDER.map((each) => (
            <li>
              <span class={`dot ${each}`} /> {CONDITIONS[each]}
            </li>
          ))}
        </ul>
        <input
          type="search"
          aria-label="Find a site or member"
          placeholder="Find a site or member"
          onInput={(event) => setFilter(event.currentTarget.value)}
        />
      </div>
      <Some of={sites} first={30}>
        {(shown) => (
          <div class="sites">
            {shown.map(([site, members]) => (
              <button key={site} class={`site ${siteCondition(members)}`} onClick={() => setOpened(site)}>
                <b>{site}</b>
                <span class="dots">
                  {members.map((member) => (
                    <span class={`dot ${condition(member)}`} title={member.name} />
                  ))}
                </span>
                <small>{describeContact(members, byParcel.get(site))}</small>
              </button>
            ))}
          </div>
        )}
      </Some>
      {opened !== undefined && (
        <Dialog title={opened} onClose={() => setOpened(undefined)}>
          <ul class="members">
            {bySite.get(opened)?.map((member) => (
              <li key={member.key}>
                <span class={`dot ${condition(member)}`} />
                <span>
                  <b>{member.name}</b> {member.operator && <span class="tag">operator</span>}{" "}
                  {member.read_only && <span class="tag">read only</span>}{" "}
                  {member.partial && <span class="tag">some folders</span>}{" "}
                  {member.voter && <span class="tag">voter</span>}{" "}
                  {versionOf(member) && <span class="tag">{versionOf(member)}</span>}
                  <small>{describeMember(member, fleet)}</small>
                </span>
                <span class="ways-out">
                  {onLeave &&
                    waysOut(member).map((way) => (
                      <button
                        type="button"
                        aria-label={`${WAYS_OUT[way].label} ${member.name}`}
                        onClick={() => onLeave({ way, who: [member] })}
                      >
                        {WAYS_OUT[way].label}…
                      </button>
                    ))}
                </span>
              </li>
            ))}
          </ul>
        </Dialog>
      )}
    </section>
  );
}

function waysOut({ key, standing }: Member): Leaving["way"][] {
  if (key === status.peek()!.key || standing === "revoked") return [];
  if (standing === "retired") return ["revoke"];
  return standing === "member" ? ["remove", "retire", "revoke"] : ["retire", "revoke"];
}

function describeContact(members: Member[], lastParcel?: number | null): string {
  // A laptop that can return says more about its site than those that it has replaced.
  const standings = new Set(members.map(({ standing }) => standing));
  if (!standings.has("member")) return standings.has("removed") ? "removed" : [...standings].join(" or ");
  if (members.some(({ in_contact }) => in_contact)) return "in contact";
  const last = Math.max(...members.map(({ last_contact }) => last_contact ?? 0));
  if (lastParcel && lastParcel >= last) return `a parcel read ${ago(secondsSince(lastParcel))}`;
  return last > 0 ? `heard ${ago(secondsSince(last))}` : "not heard from";
}

function describeMember(member: Member, { checkpoint }: Fleet): string {
  if (member.standing !== "member") return member.standing;
  return `${describeContact([member])}; ${member.acked < checkpoint ? `at checkpoint ${member.acked} of ${checkpoint}` : "up to date"}`;
}
