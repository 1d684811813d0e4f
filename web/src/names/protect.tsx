// Who may change a folder: what everyone is told, and an operator's way to set it.

import { useState } from "preact/hooks";
import { names } from "../format";
import { Dialog } from "../parts/dialog";
import { ask } from "../peer/api";
import { pollAgain, usePolled } from "../peer/polling";
import { mayOperate } from "../peer/status";
import type { Fleet, ProtectedFolder } from "../peer/types";

export function Protection({ folder }: { folder: string }) {
  const all = usePolled<ProtectedFolder[]>("/protections", 4000);
  const [isAsking, setAsking] = useState(false);
  if (!all) return null;
  const own = all.find((it) => it.folder === folder);
  return (
    <>
      {all
        .filter((it) => `${folder}/`.startsWith(`${it.folder}/`))
        .map((it) => (
          <span key={it.folder} class="protection faint">
            Only {names([...it.sites, ...it.members])} may change {it.folder}/
          </span>
        ))}
      {mayOperate.value && (
        <button class="quiet" onClick={() => setAsking(true)}>
          {own ? "Editors" : "Protect"}
        </button>
      )}
      {isAsking && <Editors folder={folder} now={own} onClose={() => setAsking(false)} />}
    </>
  );
}

function Editors({ folder, now, onClose }: { folder: string; now?: ProtectedFolder; onClose: () => void }) {
  const sites = usePolled<Fleet>("/fleet", 10_000)?.sites.map(({ name }) => name) ?? [];
  const choices = [
    ...[...new Set([...(now?.sites ?? []), ...sites])].map((name) => ({
      value: `site:${name}`,
      label: name,
      isEditor: now?.sites.includes(name),
    })),
    ...(now?.members ?? []).map((name) => ({ value: `member:${name}`, label: `the laptop ${name}`, isEditor: true })),
  ];
  async function run(form: FormData) {
    const [path, editors] = [`/protections/${encodeURIComponent(folder)}`, form.getAll("editor")];
    await (editors.length === 0 && now ? ask("DELETE", path) : ask("PUT", path, { editors }));
    pollAgain();
    onClose();
  }
  return (
    <Dialog
      title={`Who may change ${folder}/?`}
      submit={{ label: "Save", busyLabel: "Saving…", run }}
      onClose={onClose}
    >
      <p>Other sites can then only read it, from when they hear of this.{now && " Tick none to end the protection."}</p>
      <div class="editors">
        {choices.map(({ value, label, isEditor }) => (
          <label key={value} class="choice">
            <input name="editor" type="checkbox" value={value} defaultChecked={isEditor} /> {label}
          </label>
        ))}
      </div>
    </Dialog>
  );
}
