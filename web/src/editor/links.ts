// Where a link in a document leads. Paths are relative, as between files, so they work in an exported folder too.

import { previewLink } from "../route";

const ANCHOR = /^[\p{L}\p{M}\p{N}_-]*$/u;

export const isOutside = (url: string) => /^(https?|mailto):/i.test(url);

/** The page's address for `url`, written in the document `from`. Undefined unless it is a relative path or an anchor. */
export function linkWithin(url: string, from: string): string | undefined {
  const parts = /^(?!\/)([^:#]*)(?:#(.*))?$/.exec(url);
  if (!parts) return undefined;
  const [path, anchor] = [decode(parts[1]), decode(parts[2] ?? "")];
  const name = path ? resolve(path, from) : from;
  return name && ANCHOR.test(anchor) ? previewLink(name, anchor.toLowerCase()) : undefined;
}

/** Undefined for a folder, and for a path that climbs out of the top one. */
function resolve(path: string, from: string): string | undefined {
  const steps = from.split("/").slice(0, -1);
  for (const step of path.split("/")) {
    if (step === "" || (step === ".." && steps.pop() === undefined)) return undefined;
    if (step !== "." && step !== "..") steps.push(step);
  }
  return steps.join("/");
}

function decode(text: string): string {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}
