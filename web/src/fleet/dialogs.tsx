// What only operators may do.

import { useEffect, useRef, useState } from "preact/hooks";
import { bytes, count, names, utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Dialog } from "../parts/dialog";
import { ask, explain, Problem } from "../peer/api";
import type { Expelled, Invited, Member } from "../peer/types";
import { followUndecided, forgetFailure, NO_WAY_BACK } from "./undecided";

const WAITING = "Waiting for the council…";

/** Far inside what the peer can count. */
const MOST = { uses: 10_000, days: 3650 };

export function InviteDialog({ onClose }: { onClose: () => void }) {
  const [invitation, setInvitation] = useState<Invited & { rights: string }>();
  async function run(form: FormData) {
    const terms = {
      uses: Number(form.get("uses")),
      expires_seconds: Number(form.get("days")) * 86400,
      operator: form.get("rights") === "operate",
      read_only: form.get("rights") === "read",
    };
    const rights = terms.operator ? "write, invite and remove" : terms.read_only ? "only read" : "read and write";
    setInvitation({ ...(await ask<Invited>("POST", "/fleet/invite", terms)), rights });
  }
  if (invitation) return <Ticket {...invitation} onClose={onClose} />;
  return (
    <Dialog title="Invite to the fleet" submit={{ label: "Make a ticket", busyLabel: WAITING, run }} onClose={onClose}>
      <label>
        Laptops that may use it
        <input name="uses" type="number" min="1" max={MOST.uses} defaultValue="1" required />
      </label>
      <label>
        Days until it expires
        <input name="days" type="number" min="1" max={MOST.days} defaultValue="7" required />
      </label>
      <label class="choice">
        <input name="rights" type="radio" value="read" /> They may only read
      </label>
      <label class="choice">
        <input name="rights" type="radio" value="write" defaultChecked /> They may read and write
      </label>
      <label class="choice">
        <input name="rights" type="radio" value="operate" /> They may invite and remove others too
      </label>
    </Dialog>
  );
}

function Ticket({ ticket, expires, provisional, rights, onClose }: Invited & { rights: string; onClose: () => void }) {
  const [name, setName] = useState("");
  const [site, setSite] = useState("");
  const command = `driftline join ${ticket} --name ${shellWord(name)} --site ${shellWord(site)}`;
  return (
    <Dialog title="The ticket is ready" onClose={onClose}>
      <label>
        The new laptop’s name
        <input autocomplete="off" onInput={(event) => setName(event.currentTarget.value.trim())} />
      </label>
      <label>
        Its ship or station
        <input autocomplete="off" onInput={(event) => setSite(event.currentTarget.value.trim())} />
      </label>
      <p>
        Run this on it, and then <code>driftline service install</code>. Anyone who has the ticket can join until{" "}
        {utc(expires)}, and may then {rights}.
      </p>
      {provisional && (
        <p class="notice waiting">
          The council is out of reach. The newcomer can read while this laptop keeps running and is in contact. Writing
          must wait until this laptop has reached the council.
        </p>
      )}
      {name && site ? (
        <>
          <code class="ticket">{command}</code>
          <CopyButton text={command} />
        </>
      ) : (
        <p class="faint">Fill in both fields to get the command.</p>
      )}
    </Dialog>
  );
}

function shellWord(text: string): string {
  return /^[\w.-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
}

/** The three ways out of the fleet: for a laptop that is away, one that is broken or sold, and one that is stolen. */
export const WAYS_OUT = {
  remove: {
    label: "Remove",
    about:
      "They lose nothing. They go on saving their edits, return by themselves when they are next in contact, and get a report of where each edit went.",
  },
  retire: {
    label: "Retire",
    about:
      "For a laptop that is broken or sold. It can never return, and its name is free for another. Whatever other laptops hold of its edits still reaches the fleet. This cannot be undone.",
  },
  revoke: {
    label: "Revoke",
    about:
      "For a laptop that is stolen. It can never return, and all that it wrote and the fleet has not confirmed is taken out again, also on ships that hear of this later. They keep that text in their reports. This cannot be undone.",
  },
};

export interface Leaving {
  way: keyof typeof WAYS_OUT;
  /** Only the keys say who is meant: any member can change its name. */
  who: Pick<Member, "name" | "key">[];
}

export function LeaveDialog({ way, who, onClose }: Leaving & { onClose: () => void }) {
  const { label, about } = WAYS_OUT[way];
  const keys = who.map(({ key }) => key);
  const [preview, setPreview] = useState("Working out what this would free…");
  useEffect(() => {
    void ask<Expelled>("POST", `/fleet/${way}`, { names: keys, preview: true })
      .then(
        (it) => `${describe(it)}${way === "revoke" ? describeInvited(it) : ""} ${it.takes_out ?? ""}`.trimEnd(),
        explain,
      )
      .then(setPreview);
  }, [way, who]);
  const request = `${label} ${names(who.map(({ name }) => name))}`;
  const [decision, setDecision] = useState<Promise<unknown>>();
  // By the time of the answer, another dialog may be open.
  const isOpen = useRef(true);
  async function run(form: FormData) {
    forgetFailure(request);
    const asked = ask("POST", `/fleet/${way}`, { names: keys, reason: form.get("reason") }).catch((error) => {
      // The order stands, and a notice shows it until it is decided.
      if (!(error instanceof Problem && error.code === "undecided")) throw error;
    });
    setDecision(asked);
    await asked;
    if (isOpen.current) onClose();
  }
  function close() {
    isOpen.current = false;
    if (decision) followUndecided(request, decision);
    onClose();
  }
  const submit = { label, busyLabel: WAITING, busyNote: NO_WAY_BACK, isGrave: true, run };
  return (
    <Dialog title={`${request}?`} submit={submit} isPastCancelling={!!decision} onClose={close}>
      {!decision && (
        <p class="notice calm" role="status">
          {preview}
        </p>
      )}
      <p>{about}</p>
      <label>
        Reason, for them and for the record
        <input name="reason" autocomplete="off" maxLength={200} />
      </label>
    </Dialog>
  );
}

function describeInvited({ invited }: Expelled): string {
  if (invited.length === 0) return "";
  return ` Those whom they invited stay in the fleet, with their own guests: ${names(invited)}.`;
}

function describe({ frees, still_blocking, obstacle }: Expelled): string {
  if (obstacle) return obstacle;
  const gain =
    frees.markers === 0
      ? "This frees nothing for now."
      : `This frees ${count(frees.markers, "marker")}, about ${bytes(frees.bytes)} on this laptop.`;
  return still_blocking.length === 0 ? gain : `${gain} Cleanup would still wait for ${names(still_blocking)}.`;
}
