import { useMemo } from "preact/hooks";
import { count } from "../format";
import { useLoaded } from "../parts/hooks";
import { Some } from "../parts/some";
import type { Report } from "../peer/types";
import { docLink } from "../route";
import { Excerpt } from "./excerpt";
import { type Passage, type Refused, sizeOf, summarise } from "./passages";
import { linkTo, placedIn, readCopy } from "./places";
import { Refusal } from "./refusal";

/** One document's passages, among its text as it is now. */
export function DocumentReport({ reports, isTrashed }: { reports: Report[]; isTrashed: boolean }) {
  // Its name may lead to another document by now, if this one is in the trash.
  const { doc, identity } = reports[0];
  const { value: read, error } = useLoaded(async () => ({ reports, copy: await readCopy(identity) }), reports);
  const copy = read?.copy;
  const [{ kept, moved, unchecked, placelessUnchecked, refused, absent, placeless, alreadyGone }] = useMemo(
    () => summarise(read ? read.reports.map((report) => placedIn(read.copy, report)) : reports),
    [read ?? reports],
  );
  const passages = (list: Passage[], tone: string, label: string, why?: string) => (
    <Some name={`${label} ${doc}`} of={list} first={5}>
      {(shown) =>
        shown.map((passage) => (
          <div class={`passage ${tone}`}>
            <div class="about">
              <span class="tag">{label}</span>
              {passage.isProvisional && <span class="tag">Provisional</span>}
              <span class="faint">
                {sizeOf(passage)}
                {why}
              </span>
              {copy && <a href={linkTo(identity, copy, passage)}>Go there</a>}
            </div>
            {copy && <Excerpt text={copy.text} passage={passage} />}
          </div>
        ))
      }
    </Some>
  );
  const missing = (list: Refused[], label: string) => (
    <Some name={`${label} ${doc}`} of={list} first={5}>
      {(shown) =>
        shown.map((passage) => <Refusal key={passage.ids} doc={identity} copy={copy} label={label} passage={passage} />)
      }
    </Some>
  );
  return (
    <section class="card">
      <h2>
        <a href={docLink(identity)}>{doc}</a>
      </h2>
      {isTrashed && (
        <p class="notice waiting">
          This document is in the <a href="#/trash">trash</a>, and these edits with it.
        </p>
      )}
      {error && !copy && <p class="faint">Its text cannot be shown. {error}</p>}
      {missing(refused, "Refused")}
      {missing(absent, "Absent")}
      {passages(moved, "moved", "Moved", ". The text that you wrote next to had been deleted or moved.")}
      {passages(
        unchecked,
        "moved",
        "Not checked",
        ". This laptop can no longer tell what others did to the text around it.",
      )}
      {passages(kept, "kept", "Kept its place")}
      {placelessUnchecked > 0 && (
        <p class="faint">{count(placelessUnchecked, "edit")} went in unchecked, and left no text to show.</p>
      )}
      {placeless > 0 && <p class="faint">{count(placeless, "edit")} went in, and left no text that is still there.</p>}
      {alreadyGone > 0 && <p class="faint">{count(alreadyGone, "edit")} deleted text that others had deleted too.</p>}
    </section>
  );
}
