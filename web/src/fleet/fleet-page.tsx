// The fleet as this peer knows it. First come the sites, then whatever waits for one, and the machinery only on request.

import { useState } from "preact/hooks";
import { bytes, count, number } from "../format";
import { useTitle } from "../parts/hooks";
import { usePolled } from "../peer/polling";
import { mayManage, mayOperate, status } from "../peer/status";
import type { Fleet, Sample } from "../peer/types";
import { route } from "../route";
import { Attempts } from "../status/attempts";
import { NoAnswer } from "../status/no-answer";
import { Waits } from "../status/waits";
import { useRemembered } from "../visit";
import { Cleanup } from "./cleanup";
import { InviteDialog, LeaveDialog, type Leaving } from "./dialogs";
import { Plot } from "./plot";
import { History, Links } from "./records";
import { Revoked } from "./revoked";
import { Sites } from "./sites";
import { Versions } from "./versions";
import "./fleet.css";

export function FleetPage() {
  const fleet = usePolled<Fleet>("/fleet", 1500);
  const samples = usePolled<Sample[]>("/history", 5000) ?? [];
  const [isInviting, setInviting] = useState(false);
  const [leaving, setLeaving] = useState<Leaving>();
  const [isDetailed, setDetailed] = useRemembered("details", route.value.query.has("details"));
  useTitle("Fleet");
  if (!fleet) return <NoAnswer />;
  const members = fleet.members.filter(({ standing }) => standing === "member");
  const present = members.filter(({ in_contact }) => in_contact);
  const onLeave = mayOperate.value ? setLeaving : undefined;
  const onRemove = onLeave && ((who: Leaving["who"]) => onLeave({ way: "remove", who }));
  const tile = (label: string, value: string, rest: string) => (
    <div class="card">
      <dt>{label}</dt>
      <dd>
        {value} <small>{rest}</small>
      </dd>
    </div>
  );
  return (
    <div class="page fleet">
      <div class="heading">
        <h1>Fleet</h1>
        {mayManage.value && (
          <a class="screen-only" href="#/people">
            People here
          </a>
        )}
        {mayOperate.value && <button onClick={() => setInviting(true)}>Invite</button>}
      </div>
      <Sites fleet={fleet} onLeave={onLeave} />
      <Cleanup fleet={fleet} onRemove={onRemove} />
      <Revoked />
      <Versions fleet={fleet} />
      <Waits />
      <Attempts />
      <details class="machinery" open={isDetailed} onToggle={(event) => setDetailed(event.currentTarget.open)}>
        <summary>Details</summary>
        <div>
          <dl class="tiles">
            {tile("Members in contact", number(present.length), `of ${number(members.length)}`)}
            {tile("Deleted text", count(status.value!.markers_in_documents, "marker"), "kept")}
            {tile("Epoch", number(fleet.epoch), `with a council of ${fleet.council.voters.length}`)}
            {tile("Link use", bytes(fleet.traffic.sent_bytes), `sent, ${bytes(fleet.traffic.received_bytes)} received`)}
          </dl>
          <div class="pair">
            <Plot
              title="Markers"
              about="left by deleted text"
              samples={samples}
              of="markers_in_documents"
              format={number}
            />
            <Plot title="Memory" about="on this laptop" samples={samples} of="heap_bytes" format={bytes} />
          </div>
          <div class="pair">
            <Links links={fleet.links} />
            <History epochs={fleet.history} />
          </div>
        </div>
      </details>
      {isInviting && <InviteDialog onClose={() => setInviting(false)} />}
      {leaving && <LeaveDialog {...leaving} onClose={() => setLeaving(undefined)} />}
    </div>
  );
}
