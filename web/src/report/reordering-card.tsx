import { utc } from "../format";
import type { Reordering } from "../peer/types";
import { docLink, passageLink } from "../route";

const KINDS = {
  swapped: ["Changed order", "Passages that were written apart now stand in another order than this laptop showed."],
  guessed: ["Order not checked", "After damage to a disk, this laptop cannot tell whether the text kept its order."],
};

/** Text that this laptop has shown in one order, and then in another. */
export function ReorderingCard({ at, doc, kind, before, after, ids }: Reordering) {
  const [label, words] = KINDS[kind];
  const order = (title: string, passages: string[]) => (
    <div>
      <small>{title}</small>
      {passages.map((text) => (
        <blockquote class="excerpt">{text}</blockquote>
      ))}
    </div>
  );
  return (
    <section class="card">
      <h2>{doc === null ? "Any document" : <a href={docLink(doc)}>{doc}</a>}</h2>
      <div class="passage reordered">
        <div class="about">
          <span class="tag">{label}</span>
          <span class="faint">
            {utc(at)}. {words}
          </span>
          {doc !== null && ids !== null && <a href={passageLink(doc, [ids])}>Go there</a>}
        </div>
        {kind === "swapped" && <div class="two-orders">{[order("Before", before), order("Now", after)]}</div>}
      </div>
    </section>
  );
}
