// Who runs which version. It shows only while the fleet is being upgraded.

import type { Fleet, Member } from "../peer/types";

const mayReturn = ({ standing }: Member): boolean => standing === "member" || standing === "removed";

/** Of a member that speaks another wire format, only that is known. */
export function versionOf({ version, wire_format }: Member): string {
  return version ? `version ${version}` : wire_format ? `wire format ${wire_format}` : "";
}

function newest(fleet: Fleet): number {
  return Math.max(fleet.wire_format, ...fleet.members.filter(mayReturn).map((member) => member.wire_format ?? 0));
}

export function Versions({ fleet }: { fleet: Fleet }) {
  const latest = newest(fleet);
  const behind = fleet.members.filter((member) => mayReturn(member) && (member.wire_format ?? latest) < latest);
  if (behind.length === 0) return null;
  return (
    <section class="card">
      <h2>Still to upgrade</h2>
      <p>
        Peers sync only with those of their own wire format, and the newest is {latest}. Nothing is lost meanwhile.
        {fleet.wire_format < latest && <b> This laptop must be upgraded.</b>}
      </p>
      <details open={behind.length <= 10}>
        <summary>Last seen with an older version: {behind.length}</summary>
        <ul>
          {behind.map((member) => (
            <li key={member.key}>
              <b>{member.name}</b> at {member.site}, {versionOf(member)}
              {member.voter && ", a voter"}
            </li>
          ))}
        </ul>
      </details>
    </section>
  );
}
