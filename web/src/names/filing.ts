// What a document is called, and where it is, while a page about it stays open.

import { useEffect, useState } from "preact/hooks";
import { ask, docPath } from "../peer/api";
import { repeat } from "../peer/polling";
import type { Document, Trashed } from "../peer/types";

const ASK_EVERY_MS = 4000;

export interface Filing {
  place: "listed" | "trashed" | "deleted for good";
  /** None once it is deleted for good. */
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
  return name === null ? { place: "deleted for good" } : { place: "listed", name };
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
