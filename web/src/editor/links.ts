// Where a link in a document leads. Paths are relative, as between files, so they work in an exported folder too.

import { slug } from "github-slugger";
import { splitName } from "../format";

export const isOutside = (url: string) => /^(https?|mailto):/i.test(url);

/** What this laptop has. */
export interface Names {
  documents: string[];
  files: string[];
}

export interface Target {
  name: string;
  anchor: string;
  kind: "document" | "file" | "unknown";
}

/** MkDocs and Obsidian both leave a page's ending out. */
const spellings = (path: string) => [path, `${path}.md`, `${path}/index.md`, `${path}/README.md`];
const lastStep = (name: string) => splitName(name).file.toLowerCase();

/** Finds the targets of the links in the document `from`. */
export class Links {
  private byLastStep?: Map<string, Omit<Target, "anchor">[]>;
  private readonly folder: string[];

  constructor(
    readonly from: string,
    private readonly names: Names,
  ) {
    this.folder = from.split("/").slice(0, -1);
  }

  /** Undefined unless `url` is an anchor, a relative path, or another path to something that is here. */
  ofPath(url: string): Target | undefined {
    const parts = /^(?!\/\/)([^:#]*)(?:#(?!\/)([^=]*|page=\d+))?$/.exec(url);
    if (!parts) return undefined;
    const [path, anchor] = [decode(parts[1]), anchorOf(decode(parts[2] ?? ""))];
    if (!path) return { name: this.from, anchor, kind: "document" };
    const bare = path.replace(/^\/|\/$/g, "");
    const written = path === bare ? resolve(bare, this.folder) : undefined;
    // A published page is a folder of its own, and "/" is whichever folder the handbook was imported to.
    const asPublished = this.from.replace(/(\/?index)?\.md$/, "").split("/");
    const starts = path.startsWith("/") ? this.ancestors() : [this.folder, asPublished];
    const found = this.first(starts.map((start) => resolve(bare, start))) ?? (written ? this.only(bare) : undefined);
    return found ? { ...found, anchor } : written ? { name: written, anchor, kind: "unknown" } : undefined;
  }

  /** As in Obsidian: any name that ends so, whatever its case, and of several the nearest. */
  ofName(link: string): Target {
    const [written, ...headings] = link.split("#");
    const [path, anchor] = [written.trim().normalize(), anchorOf(headings.at(-1) ?? "")];
    if (!path) return { name: this.from, anchor, kind: "document" };
    const found = this.first([resolve(path, this.folder)], 2) ?? this.endingIn(path.replace(/^\//, ""))[0];
    const name = resolve(/\.[a-z]\w*$/i.test(path) ? path : `${path}.md`, this.folder) ?? path;
    return { ...(found ?? { name, kind: "unknown" }), anchor };
  }

  private ancestors(): string[][] {
    return [this.folder, ...this.folder.map((_, depth) => this.folder.slice(0, -depth - 1))];
  }

  private namesakes(name: string) {
    if (!this.byLastStep) {
      const all = (this.byLastStep = new Map());
      const add = (name: string, kind: Target["kind"]) =>
        all.get(lastStep(name))?.push({ name, kind }) ?? all.set(lastStep(name), [{ name, kind }]);
      for (const name of this.names.documents) add(name, "document");
      for (const name of this.names.files) add(name, "file");
    }
    return this.byLastStep.get(lastStep(name)) ?? [];
  }

  private first(paths: (string | undefined)[], ways = Infinity) {
    const names = paths.flatMap((path) => (path ? spellings(path).slice(0, ways) : []));
    return names.flatMap((name) => this.namesakes(name).filter((it) => it.name === name))[0];
  }

  private endingIn(path: string) {
    const endsSo = (ending: string) =>
      this.namesakes(ending).filter(({ name }) => `/${name}`.toLowerCase().endsWith(`/${ending.toLowerCase()}`));
    return [`${path}.md`, path]
      .flatMap(endsSo)
      .sort((a, b) => this.sharedDepth(b.name) - this.sharedDepth(a.name) || a.name.length - b.name.length);
  }

  /**
   * Obsidian shortens a picture's path to its name. A page is never found so: one ship's "checklist.md" must not stand
   * in for another's that has yet to arrive.
   */
  private only(path: string) {
    const files = this.endingIn(path).filter(({ kind }) => kind === "file");
    const isNear = files.length === 1 && (this.folder.length === 0 || this.sharedDepth(files[0].name) > 0);
    return isNear ? files[0] : undefined;
  }

  private sharedDepth(name: string): number {
    const steps = name.split("/");
    return [...this.folder, undefined].findIndex((step, depth) => step === undefined || step !== steps[depth]);
  }
}

/** "^" begins the name of a paragraph, and a PDF has pages. */
const anchorOf = (heading: string) => (/^(\^|page=\d+$)/.test(heading) ? heading : slug(heading.trim()));

/** Undefined for a folder, and for a path that climbs out of the top one. */
function resolve(path: string, start: string[]): string | undefined {
  const steps = start.filter(Boolean);
  for (const step of path.split("/")) {
    if (step === "" || (step === ".." && steps.pop() === undefined)) return undefined;
    if (step !== "." && step !== "..") steps.push(step);
  }
  return steps.join("/");
}

function decode(text: string): string {
  try {
    return decodeURIComponent(text).normalize();
  } catch {
    return text;
  }
}
