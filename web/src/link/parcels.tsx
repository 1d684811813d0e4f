// Syncing by a stick or by mail: packing parcels for a site, and unpacking those that have come.

import { useRef, useState } from "preact/hooks";
import { ago, bytes, count } from "../format";
import { download } from "../parts/download";
import { useAction } from "../parts/hooks";
import { Some } from "../parts/some";
import { ask, explain, Problem } from "../peer/api";
import { pollAgain, usePolled } from "../peer/polling";
import { mayManage, status } from "../peer/status";
import type { Pack, ParcelSite, Unpacked } from "../peer/types";
import { Failure } from "./failure";

const KILOBYTE = 1000;
/** A browser drops downloads that begin in quicker succession. */
const BETWEEN_DOWNLOADS_MS = 150;

interface Progress {
  done: number;
  of: number;
}

export function Parcels() {
  const sites = usePolled<ParcelSite[]>("/parcels", 3000);
  if (!sites?.length) return null;
  const inUse = sites.filter((site) => site.packed !== null || site.heard !== null);
  return (
    <>
      <div class="pair" hidden={!mayManage.value}>
        <PackForm sites={sites} first={inUse[0]?.site} />
        <UnpackForm />
      </div>
      {inUse.length > 0 && <Exchanges sites={inUse} />}
    </>
  );
}

function PackForm({ sites, first }: { sites: ParcelSite[]; first?: string }) {
  const [summary, setSummary] = useState<string>();
  const [progress, setProgress] = useState<Progress>();
  const [chosen, choose] = useState(first ?? sites[0]!.site);
  const action = useAction();
  async function pack(fields: FormData) {
    setSummary(undefined);
    const kilobytes = String(fields.get("kilobytes")).trim();
    const most = kilobytes === "" ? null : Math.round(Number(kilobytes) * KILOBYTE);
    if (most !== null && !(Number.isSafeInteger(most) && most >= 0))
      throw new Problem("malformed", "Write a number of kilobytes, such as 30.");
    const order = { site: chosen, max_bytes: most, text: fields.has("text") };
    const { files, summary } = await ask<Pack>("POST", "/parcels/pack", order);
    for (const [done, file] of files.entries()) {
      setProgress({ done, of: files.length });
      download(
        file.name,
        Uint8Array.from(atob(file.base64), (letter) => letter.charCodeAt(0)),
      );
      await new Promise((resolve) => setTimeout(resolve, BETWEEN_DOWNLOADS_MS));
    }
    setProgress(undefined);
    setSummary(summary);
    pollAgain();
  }
  function submit(event: SubmitEvent) {
    event.preventDefault();
    const fields = new FormData(event.currentTarget as HTMLFormElement);
    void action.run(() => pack(fields));
  }
  return (
    <form class="card" onSubmit={submit}>
      <h2>Send by stick or mail</h2>
      <p class="faint">Downloads parcels with all that a site has not acknowledged. Only that site can read them.</p>
      <label>
        For the site
        <select value={chosen} onChange={(event) => choose(event.currentTarget.value)}>
          {sites.map(({ site }) => (
            <option key={site} value={site}>
              {site}
            </option>
          ))}
        </select>
      </label>
      <label>
        Kilobytes in each file, at most
        <input name="kilobytes" inputMode="decimal" placeholder="No limit" />
      </label>
      <label class="tick">
        <input name="text" type="checkbox" /> As text, for the body of a mail
      </label>
      <Failure error={action.error} />
      <button>{action.isBusy ? "Packing…" : "Pack"}</button>
      {action.isBusy && <progress aria-label="Packing" max={progress?.of} value={progress?.done} />}
      <small role="status">{summary}</small>
    </form>
  );
}

function UnpackForm() {
  const picker = useRef<HTMLInputElement>(null);
  const [results, setResults] = useState<{ text: string; hasFailed: boolean }[]>([]);
  const [progress, setProgress] = useState<Progress>();
  const action = useAction();
  // Each parcel stands alone, so one that is refused does not stop the rest.
  async function unpack(parcels: [name: string, contents: Blob][]) {
    const told: typeof results = [];
    for (const [done, [name, contents]] of parcels.entries()) {
      setProgress({ done, of: parcels.length });
      await ask<Unpacked[]>("POST", "/parcels/unpack", contents).then(
        (all) => told.push(...all.map(({ summary }) => ({ text: summary, hasFailed: false }))),
        (error) => told.unshift({ text: `${name}: ${explain(error)}`, hasFailed: true }),
      );
      setResults([...told]);
    }
    pollAgain();
    return told.every(({ hasFailed }) => !hasFailed);
  }
  function pick(input: HTMLInputElement) {
    const files = [...(input.files ?? [])].sort((one, next) => one.name.localeCompare(next.name));
    input.value = "";
    void action.run(() => unpack(files.map((file) => [file.name, file])));
  }
  function submit(event: SubmitEvent) {
    event.preventDefault();
    const form = event.currentTarget as HTMLFormElement;
    const mail = String(new FormData(form).get("mail"));
    if (mail.trim() === "") return picker.current!.click();
    void action.run(async () => (await unpack([["The pasted text", new Blob([mail])]])) && form.reset());
  }
  return (
    <form class="card" onSubmit={submit}>
      <h2>Read parcels that have come</h2>
      <p class="faint">Press Unpack to choose their files. Any order will do, and so will one that was read before.</p>
      <label>
        Or first paste a mail
        <textarea name="mail" rows={3} spellcheck={false} />
      </label>
      <input ref={picker} type="file" multiple hidden onChange={(event) => pick(event.currentTarget)} />
      <button>{action.isBusy ? "Unpacking…" : "Unpack"}</button>
      {action.isBusy && <progress aria-label="Unpacking" max={progress?.of} value={progress?.done} />}
      <div role="status">
        <Some of={results} first={8}>
          {(shown) => shown.map(({ text, hasFailed }) => <p class={hasFailed ? "error" : "faint"}>{text}</p>)}
        </Some>
      </div>
    </form>
  );
}

function Exchanges({ sites }: { sites: ParcelSite[] }) {
  const when = (moment: number | null) => (moment === null ? "never" : ago(Date.now() / 1000 - moment));
  return (
    <section class="card">
      <h2>Parcels</h2>
      <table class="exchanges">
        <thead>
          <tr>
            <th>Site</th>
            <th>Packed for it</th>
            <th>Heard from it</th>
            <th>State</th>
          </tr>
        </thead>
        <tbody>
          {sites.map((site) => (
            <tr key={site.site}>
              <td>{site.site}</td>
              <td data-label="Packed for it">{when(site.packed)}</td>
              <td data-label="Heard from it">{when(site.heard)}</td>
              <td>{stateOf(site)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}

function stateOf({ packed, heard, acknowledged, waiting, arriving, leaving }: ParcelSite): string {
  // A camp's new edits are not confirmed, so `acknowledged` says nothing of them.
  const hasAll = acknowledged && status.value?.reach !== "this-peer";
  const notes = [
    packed !== null && packed > (heard ?? 0)
      ? "No answer has come since the last pack, which may not have arrived."
      : hasAll
        ? "It has acknowledged all that is confirmed."
        : "It has not acknowledged the latest edits.",
    leaving.of > 0 && `It has ${bytes(leaving.bytes)} of ${bytes(leaving.of)} that go in several parcels.`,
    arriving.of > 0 && `${bytes(arriving.bytes)} of ${bytes(arriving.of)} have come in several parcels.`,
    waiting > 0 && `Kept until more has come: ${count(waiting, "parcel")}.`,
  ];
  return notes.filter(Boolean).join(" ");
}
