// Tells the peer that its user is looking at a document, and points to what others have changed since the last look.

import type { EditorView } from "@codemirror/view";
import { useEffect, useState } from "preact/hooks";
import { names } from "../format";
import { ask, docPath } from "../peer/api";
import { repeat } from "../peer/polling";
import { status } from "../peer/status";
import type { EarlierVersion, Look } from "../peer/types";
import { historyLink } from "../route";
import "./history.css";

/** A tab that is closed may have shown this much more than the peer knows. */
const LOOK_EVERY_MS = 5000;

export function Unseen({ view, identity }: { view: EditorView; identity: string }) {
  const [unseen, setUnseen] = useState<{ since: string; authors: string[] }>();
  useEffect(() => {
    const path = docPath(identity);
    let noted: unknown;
    async function look() {
      if (document.hidden || noted === view.state.doc) return;
      const [isFirst, text] = [noted === undefined, view.state.doc];
      const { before: since } = await ask<Look>("POST", `${path}/looks`);
      noted = text;
      if (!isFirst || !since) return;
      const versions = await ask<EarlierVersion[]>("GET", `${path}/versions?after=${since}&limit=100`);
      const authors = [...new Set(versions.flatMap((it) => it.authors))].filter((it) => it !== status.peek()!.name);
      if (authors.length > 0) setUnseen({ since, authors });
    }
    const attempt = () => look().catch(() => {});
    const stop = repeat(attempt, LOOK_EVERY_MS);
    return () => (stop(), void attempt());
  }, [view, identity]);
  if (!unseen) return null;
  return (
    <a
      class="tag news screen-only"
      href={historyLink(identity, { seen: unseen.since })}
      title={`Changed by ${names(unseen.authors)}`}
    >
      New since you last looked
    </a>
  );
}
