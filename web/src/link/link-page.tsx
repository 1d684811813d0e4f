// What the site's link has carried, and the rules for it: a pause, a budget and a schedule.

import { contact, mayManage } from "../peer/status";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { bytes } from "../format";
import { useAction, useTitle } from "../parts/hooks";
import { Sentence } from "../parts/sentence";
import { ask, Problem } from "../peer/api";
import { pollAgain, usePolled } from "../peer/polling";
import type { Period, Usage } from "../peer/types";
import { NoAnswer } from "../status/no-answer";
import { saidByPage } from "../status/waits";
import { Failure } from "./failure";
import { Parcels } from "./parcels";
import "./link.css";

const MEGABYTE = 1e6;
const DAYS_SHOWN = 31;
const RESUME = "`driftline resume`";

export function LinkPage() {
  const usage = usePolled<Usage>("/usage", 1500);
  const action = useAction();
  useTitle("Link");
  useLayoutEffect(() => {
    saidByPage.value = usage?.summary ?? "";
    return () => void (saidByPage.value = "");
  }, [usage?.summary]);
  if (!usage) return <NoAnswer />;
  // The last answer stays through a failure.
  const isSilent = contact.value === "silent";
  const order = (verb: string) => () => action.run(() => ask("POST", `/${verb}`).then(pollAgain));
  const tile = (label: string, value: string, rest: ComponentChildren) => (
    <div class="card">
      <dt>{label}</dt>
      <dd>
        {value} <small>{rest}</small>
      </dd>
    </div>
  );
  return (
    <div class="page fleet link">
      <div class="heading">
        <h1>This site’s link</h1>
        {usage.silence !== "paused" && usage.summary.includes(RESUME) && (
          <button hidden={!mayManage.value} onClick={order("resume")}>
            Catch up now
          </button>
        )}
        {usage.silence === "paused" ? (
          <button class="primary" hidden={!mayManage.value} onClick={order("resume")}>
            Resume
          </button>
        ) : (
          <button hidden={!mayManage.value} onClick={order("pause")}>
            {action.isBusy ? "Pausing…" : "Pause"}
          </button>
        )}
      </div>
      <p role="status">
        <span class={`dot ${usage.in_use && !isSilent ? "well" : "away"}`} />{" "}
        <Sentence
          text={isSilent ? "Driftline is not answering, so the link may be out of use." : withControls(usage)}
        />
      </p>
      <Failure error={action.error} />
      <dl class="tiles">
        {tile("Today", bytes(usage.today), "in UTC")}
        {tile("This month", bytes(usage.month), usage.budget ? `of ${bytes(usage.budget)}` : "with no budget")}
        {tile("Next month", usage.renews, "")}
        {!usage.in_use || isSilent
          ? tile("Typing shows", "Only here", usage.silence ? "until the link goes on" : "")
          : tile(
              "Typing shows",
              usage.metered ? "In ten seconds" : "At once",
              usage.metered ? "metered" : "not metered",
            )}
      </dl>
      <div class="pair" hidden={!mayManage.value}>
        <BudgetForm usage={usage} />
        <ScheduleForm usage={usage} />
      </div>
      <Parcels />
      <div class="pair">
        <Bars title="By day" periods={usage.days.slice(-DAYS_SHOWN)} />
        <Bars title="By month" periods={usage.months} />
      </div>
    </div>
  );
}

/** The peer names commands, for which this page has controls. */
function withControls({ summary, silence }: Usage): string {
  return summary
    .replace(RESUME, `you press ${silence === "paused" ? "Resume" : "“Catch up now”"}`)
    .replace("`driftline budget`", "the budget below")
    .replace("`driftline schedule none`", "you clear the schedule below");
}

function BudgetForm({ usage }: { usage: Usage }) {
  function save(field: (name: string) => string) {
    const size = field("megabytes") === "" ? null : Math.round(Number(field("megabytes")) * MEGABYTE);
    if (size !== null && !(Number.isSafeInteger(size) && size >= 0))
      throw new Problem("malformed", "Write a number of megabytes, such as 200 or 1.5.");
    return ask("PUT", "/budget", { bytes: size, renews_on: Number(field("renews-on")) });
  }
  return (
    <Rule title="Budget" inForce={`${usage.budget} ${usage.renews_on}`} save={save}>
      <p class="faint">At nine tenths the site catches up once a day, and at all of it waits for the next month.</p>
      <label>
        Megabytes a month
        <input
          name="megabytes"
          inputMode="decimal"
          placeholder="No limit"
          defaultValue={usage.budget ? String(usage.budget / MEGABYTE) : ""}
        />
      </label>
      <label>
        Renews on day
        <input name="renews-on" type="number" min={1} max={28} required defaultValue={String(usage.renews_on)} />
      </label>
    </Rule>
  );
}

function ScheduleForm({ usage }: { usage: Usage }) {
  const save = (field: (name: string) => string) =>
    ask("PUT", "/schedule", {
      windows:
        field("windows")
          .replace(/\s*[-–]\s*/g, "-")
          .match(/[^\s,]+/g) ?? [],
    });
  return (
    <Rule title="Schedule" inForce={usage.schedule.join()} save={save}>
      <p class="faint">Outside these times the site sends nothing. For example: 06:00-06:30, 18:00-18:30</p>
      <label>
        Times of day, in UTC
        <input name="windows" placeholder="Any time" defaultValue={usage.schedule.join(", ")} />
      </label>
    </Rule>
  );
}

interface RuleProps {
  title: string;
  /** When this changes, the fields show the new rule. */
  inForce: string;
  save: (field: (name: string) => string) => Promise<unknown>;
  children: ComponentChildren;
}

function Rule({ title, inForce, save, children }: RuleProps) {
  const form = useRef<HTMLFormElement>(null);
  const [isSaved, setSaved] = useState(false);
  useLayoutEffect(() => form.current!.reset(), [inForce]);
  const action = useAction();
  function submit(event: SubmitEvent) {
    event.preventDefault();
    const fields = new FormData(event.currentTarget as HTMLFormElement);
    setSaved(false);
    void action.run(async () => {
      await save((name) => String(fields.get(name)).trim());
      setSaved(true);
      pollAgain();
    });
  }
  return (
    <form class="card" ref={form} onSubmit={submit} onInput={() => setSaved(false)}>
      <h2>{title}</h2>
      {children}
      <Failure error={action.error} />
      <button>Save the {title.toLowerCase()}</button>
      <small role="status">{isSaved && `The ${title.toLowerCase()} is saved.`}</small>
    </form>
  );
}

function Bars({ title, periods }: { title: string; periods: Period[] }) {
  const most = Math.max(1, ...periods.map((period) => period.bytes));
  return (
    <section class="card">
      <h2>
        {title} <span class="faint">both ways, headers included</span>
      </h2>
      {periods.length === 0 && <p class="faint">Nothing has crossed the link yet.</p>}
      <ul class="bars">
        {[...periods].reverse().map((period) => (
          <li key={period.date}>
            <span>{period.date}</span>
            <progress max={most} value={period.bytes} aria-hidden="true" />
            <span>{bytes(period.bytes)}</span>
          </li>
        ))}
      </ul>
    </section>
  );
}
