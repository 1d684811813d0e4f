// The edits that revocations have taken out. It shows only while some can be brought back.

import { useState } from "preact/hooks";
import { count } from "../format";
import { Dialog } from "../parts/dialog";
import { ask } from "../peer/api";
import { usePolled } from "../peer/polling";
import { mayOperate } from "../peer/status";
import type { RevokedEdits } from "../peer/types";

const PATH = "/fleet/revoked-edits";

interface Decision {
  edits: RevokedEdits[];
  bringBack: boolean;
}

export function Revoked() {
  const all = usePolled<RevokedEdits[]>(PATH, 1500) ?? [];
  const [decision, setDecision] = useState<Decision>();
  return (
    <>
      {Array.from(new Set(all.map(({ author }) => author)), (author) => {
        const own = all.filter((it) => it.author === author);
        const edits = own.filter(({ asked_for }) => !asked_for);
        return (
          <section class="card" key={author}>
            <h2>Taken out when {author} was revoked</h2>
            <p>The laptop that kept the text shows it in its report.</p>
            <Listed edits={own} />
            {mayOperate.value && edits.length > 0 && (
              <p>
                <button onClick={() => setDecision({ edits, bringBack: true })}>Bring back…</button>{" "}
                <button onClick={() => setDecision({ edits, bringBack: false })}>Leave out…</button>
              </p>
            )}
          </section>
        );
      })}
      {decision && <DecisionDialog {...decision} onClose={() => setDecision(undefined)} />}
    </>
  );
}

function describe({ doc, inserted, deleted, holder, asked_for }: RevokedEdits): string {
  const deletes = deleted > 0 ? ` and deletes ${count(deleted, "character")}` : "";
  return `${doc}: adds ${count(inserted, "character")}${deletes}. ${asked_for ? "Waiting for" : "Kept by"} ${holder}.`;
}

function Listed({ edits }: { edits: RevokedEdits[] }) {
  return (
    <ul>
      {edits.map((it) => (
        <li key={it.id}>{describe(it)}</li>
      ))}
    </ul>
  );
}

function DecisionDialog({ edits, bringBack, onClose }: Decision & { onClose: () => void }) {
  const label = bringBack ? "Bring back" : "Leave out";
  async function run(form: FormData) {
    await ask("POST", PATH, { ids: form.getAll("ids"), bring_back: bringBack });
    onClose();
  }
  return (
    <Dialog title={`${label} these edits?`} submit={{ label, busyLabel: "Saving…", run }} onClose={onClose}>
      {edits.map((it) => (
        <label class="choice" key={it.id}>
          <input name="ids" type="checkbox" value={it.id} defaultChecked /> {describe(it)}
        </label>
      ))}
      <p>
        {bringBack
          ? "The laptop that kept them makes them again when it is next in contact. Leave out any that a thief may have made."
          : "They leave this list for good. Their text stays in the report of the laptop that kept it."}
      </p>
    </Dialog>
  );
}
