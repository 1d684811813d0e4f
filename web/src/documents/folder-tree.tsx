// The folders, as a tree of links. It is one stop for Tab, and only what is unfolded is drawn.

import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { number, splitName } from "../format";
import type { Attachment, Listed } from "../peer/types";
import { folderLink } from "../route";
import { browserStore, Shelf } from "../storage";
import { type Folder, foldersAround, rootFolder } from "./folders";

const remembered = new Shelf<string[]>(browserStore(), "driftline.folders.");

export function FolderTree({ listings, files, chosen }: { listings: Listed[]; files: Attachment[]; chosen: string }) {
  const root = useMemo(
    () =>
      rootFolder(
        listings.map(({ name }) => name),
        files.map(({ path }) => path),
      ),
    [listings, files],
  );
  const [unfolded, setUnfolded] = useState(() => new Set(remembered.get("unfolded")));
  useLayoutEffect(() => void remembered.put("unfolded", [...unfolded]), [unfolded]);
  useLayoutEffect(() => setUnfolded((old) => new Set([...old, ...foldersAround(chosen)])), [chosen]);

  const visible = (folder: Folder): Folder[] => [
    folder,
    ...(unfolded.has(folder.path) ? folder.children.flatMap(visible) : []),
  ];
  const rows = [{ ...root, children: [] }, ...root.children.flatMap(visible)];
  const tabStop = rows.some(({ path }) => path === chosen) ? chosen : "";

  function toggle(path: string) {
    setUnfolded((old) => new Set(old.has(path) ? [...old].filter((other) => other !== path) : [...old, path]));
  }

  function onKeyDown(event: KeyboardEvent, here: number) {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    const { path, children } = rows[here];
    const items = (event.currentTarget as HTMLElement).parentElement!.children;
    const focus = (row: number) => (items[row] as HTMLElement | undefined)?.focus();
    const isUnfolded = children.length > 0 && unfolded.has(path);
    const action = {
      ArrowDown: () => focus(here + 1),
      ArrowUp: () => focus(here - 1),
      ArrowRight: () => (isUnfolded ? focus(here + 1) : children.length > 0 && toggle(path)),
      ArrowLeft: () =>
        isUnfolded ? toggle(path) : focus(rows.findIndex((row) => row.path === splitName(path).folder)),
      Home: () => focus(0),
      End: () => focus(rows.length - 1),
    }[event.key];
    if (action) event.preventDefault();
    action?.();
  }

  return (
    <div class="folders" role="tree" aria-label="Folders">
      {rows.map(({ path, size, children }, index) => {
        const depth = foldersAround(path).length;
        return (
          <a
            key={path}
            role="treeitem"
            href={folderLink(path)}
            title={path}
            style={{ "--depth": depth }}
            tabIndex={path === tabStop ? 0 : -1}
            aria-level={depth + 1}
            aria-selected={path === chosen}
            aria-expanded={children.length > 0 ? unfolded.has(path) : undefined}
            onKeyDown={(event) => onKeyDown(event, index)}
          >
            <i onClick={children.length > 0 ? (event) => (event.preventDefault(), toggle(path)) : undefined} />
            <span>{path ? splitName(path).file || "/" : "All documents"}</span>{" "}
            <small>{size > 0 && number(size)}</small>
          </a>
        );
      })}
    </div>
  );
}
