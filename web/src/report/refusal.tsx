// Text that is not in its document, and can be added at the end.

import { useMemo, useState } from "preact/hooks";
import { CopyButton } from "../parts/copy-button";
import { useAction } from "../parts/hooks";
import { ask, docPath, freshId } from "../peer/api";
import { mayWrite, noteSaved } from "../peer/status";
import type { Saved } from "../peer/types";
import { passageLink } from "../route";
import { browserStore, Shelf } from "../storage";
import type { Copy } from "../sync/copy";
import { parseSpan } from "../sync/runs";
import { type Refused, sizeOf } from "./passages";

/** The ids that each passage got when it was added. */
const shelf = new Shelf<string>(browserStore(), "driftline.added.");

interface Props {
  doc: string;
  /** Undefined until the document has been read. */
  copy?: Copy;
  label: string;
  passage: Refused;
}

export function Refusal({ doc, copy, label, passage }: Props) {
  const { author, text, isBack } = passage;
  const addition = `\n${text}\n`;
  const [request] = useState(freshId);
  const [justAdded, setJustAdded] = useState<string>();
  const action = useAction();
  const stored = shelf.get(passage.ids);
  const added = justAdded ?? (stored && copy?.runs.find(parseSpan(stored)).length !== 0 ? stored : undefined);
  // A shipmate with the same report may have added it, or this user in another browser.
  const hasTwin = useMemo(() => copy?.text.toString().includes(addition), [copy, addition]);

  async function add() {
    const { ids } = await ask<Saved>("POST", `${docPath(doc)}/append`, { id: request, text: addition });
    noteSaved();
    shelf.put(passage.ids, ids);
    setJustAdded(ids);
  }

  function fate(): string {
    if (isBack) return text ? "This text has been brought back into the document." : "It has been deleted again.";
    if (!text) return "What was deleted is still there.";
    if (added) return "You have added this text at the end.";
    return hasTwin ? "The document has the same words on lines of their own." : "This text is not in the document.";
  }

  return (
    <div class={`passage ${isBack ? "kept" : "refused"}`}>
      <div class="about">
        <span class="tag">{isBack ? "Brought back" : label}</span>
        <span class="faint">
          {sizeOf(passage)}
          {author && ` by ${author}`}. {fate()}
        </span>
        {text && <CopyButton text={text} />}
        {added && <a href={passageLink(doc, [added])}>Go there</a>}
        {text && mayWrite.value && !added && !isBack && (
          <button aria-disabled={action.isBusy} onClick={() => action.run(add)}>
            {hasTwin ? "Add them again" : "Add at the end"}
          </button>
        )}
      </div>
      {action.error && <p class="error">{action.error}</p>}
      {text && <blockquote class="excerpt">{text}</blockquote>}
    </div>
  );
}
