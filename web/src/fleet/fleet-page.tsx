// The fleet as this peer knows it. The first thing on it is the operator's question: is cleanup waiting, and for whom?

import { useState } from "preact/hooks";
import { bytes, number } from "../format";
import { useTitle } from "../parts/hooks";
import { usePolled } from "../peer/polling";
import { mayOperate } from "../peer/status";
import type { Fleet, Sample } from "../peer/types";
import { Attempts } from "../status/attempts";
import { NoAnswer } from "../status/no-answer";
import { Waits } from "../status/waits";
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
  useTitle("Fleet");
  if (!fleet) return <NoAnswer />;
  const members = fleet.members.filter(({ standing }) => standing === "member");
  const present = members.filter(({ in_contact }) => in_contact);
  const siteCount = (list: typeof members) => number(new Set(list.map(({ site }) => site)).size);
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
        {mayOperate.value && <button onClick={() => setInviting(true)}>Invite</button>}
      </div>
      <Cleanup fleet={fleet} onRemove={onRemove} />
      <Revoked />
      <Versions fleet={fleet} />
      <Waits />
      <Attempts />
      <dl class="tiles">
        {tile("Members in contact", number(present.length), `of ${number(members.length)}`)}
        {tile("Sites in contact", siteCount(present), `of ${siteCount(members)}`)}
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
      <Sites fleet={fleet} onLeave={onLeave} />
      <div class="pair">
        <Links links={fleet.links} />
        <History epochs={fleet.history} />
      </div>
      {isInviting && <InviteDialog onClose={() => setInviting(false)} />}
      {leaving && <LeaveDialog {...leaving} onClose={() => setLeaving(undefined)} />}
    </div>
  );
}
