// The peer's list of conflicts. It is asked for only while the status says that there are any.

import { signal, useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { ask } from "../peer/api";
import { repeat } from "../peer/polling";
import { noteSaved, status } from "../peer/status";
import type { Conflict } from "../peer/types";

const PAUSE_MS = 1000;
const NONE: Conflict[] = [];

const settled = signal(0);

/** Why the peer refused the user's last settlement, or its undo or redo. It outlasts the conflict's card. */
export const refusal = signal<string>();

/** Those of one document, or of all. Undefined until the peer has said. The status counts none in the trash. */
export function useConflicts(doc?: string, isTrashed = false): Conflict[] | undefined {
  const total = useComputed(() => status.value!.conflicts).value;
  const [conflicts, setConflicts] = useState<Conflict[]>();
  useEffect(() => {
    if (total === 0 && !isTrashed) return setConflicts(NONE);
    let isWanted = true;
    const path = doc === undefined ? "/conflicts" : `/conflicts?${new URLSearchParams({ doc })}`;
    const take = (all: Conflict[]) => isWanted && setConflicts(all.length > 0 ? all : NONE);
    const stop = repeat(() => ask<Conflict[]>("GET", path).then(take, () => {}), PAUSE_MS);
    return () => ((isWanted = false), stop());
  }, [doc, isTrashed, total, settled.value]);
  return conflicts;
}

/** With no `text`, the passage stays as it reads. */
export const settle = ({ id }: Conflict, text?: string) => change(`/conflicts/${id}/settle`, { text });

/** Undoes its settlement. */
export const takeBack = ({ id }: Conflict) => change(`/conflicts/${id}/reopen`);

async function change(path: string, body?: object): Promise<void> {
  refusal.value = undefined;
  // After a refusal too, since the passage may have changed.
  await ask("POST", path, body).finally(() => settled.value++);
  noteSaved();
}
