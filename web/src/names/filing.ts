// What a document is called, and where it is, while a page about it stays open.

import { useEffect, useState } from "preact/hooks";
import { ask, docPath } from "../peer/api";
import { repeat } from "../peer/polling";
import { status } from "../peer/status";
import type { Document, Trashed } from "../peer/types";

const ASK_EVERY_MS = 4000;

export interface Filing {
  /** It is just "deleted" if it may be in the trash of a folder that this laptop does not hold. */
  place: "listed" | "trashed" | "deleted" | "deleted for good";
  /** None unless it is listed or trashed. */
  name?: string;
}

async function filingOf(identity: string): Promise<Filing> {
  const find = async (list: string) =>
    (await ask<Pick<Trashed, "name" | "identity">[]>("GET", list)).find((it) => it.identity === identity)?.name;
  const listed = await find("/docs");
  if (listed !== undefined) return { place: "listed", name: listed };
  const trashed = await find("/trash?viewer=nobody");
  if (trashed !== undefined) return { place: "trashed", name: trashed };
  // It may have been restored between those two answers, or moved to a folder that this laptop does not list.
  const { name } = await ask<Document>("GET", docPath(identity));
  if (name !== null) return { place: "listed", name };
  return { place: status.peek()?.folders ? "deleted" : "deleted for good" };
}

/** Undefined until the peer has answered, and without an `identity`. */
export function useFiling(identity: string | undefined): Filing | undefined {
  const [filing, setFiling] = useState<Filing>();
  useEffect(() => {
    if (identity === undefined) return;
    let isWanted = true;
    const take = (it: Filing) => isWanted && setFiling(it);
    const stop = repeat(() => filingOf(identity).then(take, () => {}), ASK_EVERY_MS);
    return () => (stop(), (isWanted = false), setFiling(undefined));
  }, [identity]);
  return filing;
}
