// A folder is only the part of a name before a slash, so the tree is worked out from the names.

import { splitName } from "../format";

export interface Folder {
  /** With no slash at the end. The root's is empty. */
  path: string;
  /** How many documents it holds, at any depth. */
  size: number;
  children: Folder[];
}

/** "day 9" comes before "day 10". */
export const { compare: compareNames } = new Intl.Collator("en-GB", { numeric: true });

/** The folders around a document or a folder, outermost first, without the root. */
export function foldersAround(name: string): string[] {
  const { folder } = splitName(name);
  return folder ? [...foldersAround(folder), folder] : [];
}

/** `files` are the paths of attachments, which have folders too. */
export function rootFolder(names: string[], files: string[]): Folder {
  const root: Folder = { path: "", size: names.length, children: [] };
  const folders = new Map<string, Folder>();
  for (const [index, name] of [...names, ...files].entries()) {
    let parent = root;
    for (const path of foldersAround(name)) {
      if (!folders.has(path)) {
        folders.set(path, { path, size: 0, children: [] });
        parent.children.push(folders.get(path)!);
      }
      parent = folders.get(path)!;
      if (index < names.length) parent.size++;
    }
  }
  for (const { children } of [root, ...folders.values()]) children.sort((a, b) => compareNames(a.path, b.path));
  return root;
}
