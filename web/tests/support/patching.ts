import type { Patch } from "../../src/peer/types";

/** What patches mean, with no cleverness. */
export function applyPatches(text: string, patches: Patch[]): string {
  const characters = [...text];
  for (const [position, deleted, inserted] of patches) {
    if (position + deleted > characters.length) throw new Error("a patch reaches past the end");
    characters.splice(position, deleted, ...inserted);
  }
  return characters.join("");
}
