// The document as it reads.

import type { EditorView } from "@codemirror/view";
import type { RefObject } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import "../files/picture";
import { followRoute, route } from "../route";
import { Follower, isPreviewLate, type Progress } from "./follower";
import { PrintedText, usePrinting } from "./printed";

const NOTES: Record<Progress, string> = {
  waiting: "Laying out the preview…",
  whole: "",
  "in-pieces": "This document is slow to lay out, so it was done in pieces. Some may look wrong.",
  "cut-short": "This is only the start of the document, which is too large to preview. The editor has all of it.",
  failed: "The preview cannot be made just now. The editor has the text.",
};

interface Props {
  view: EditorView;
  name: string;
  /** Gives the offset at the top of the screen: the editor's at first, and the preview's from then on. */
  top: RefObject<() => number>;
}

export function Preview({ view, name, top }: Props) {
  const sheet = useRef<HTMLDivElement>(null);
  const [progress, setProgress] = useState<Progress>("waiting");
  const { query, visit } = route.value;
  const firstVisit = useRef(visit).current;
  const isDrawn = progress !== "waiting" && progress !== "failed";

  useLayoutEffect(() => {
    sheet.current!.parentElement!.focus();
    const follower = new Follower(sheet.current!, view, name, top.current(), setProgress);
    top.current = () => follower.top;
    return () => follower.stop();
  }, [view, name]);

  useLayoutEffect(() => {
    const heading = anchored(sheet.current!, query.get("preview") ?? "");
    if (heading) heading.scrollIntoView();
    else if (visit !== firstVisit) sheet.current!.parentElement!.scrollTo(0, 0);
  }, [query, isDrawn]);

  usePrinting(() => measureTables(sheet.current!));

  // Paper cannot wait, so it gets the plain text if the preview does not have all of the present one.
  const isFitToPrint = isDrawn && progress !== "cut-short" && !isPreviewLate.value;
  return (
    <>
      <article
        class={`preview ${isFitToPrint ? "" : "screen-only"}`}
        tabIndex={0}
        aria-label="Preview"
        onClick={followAgain}
      >
        <p
          class={`notice ${progress === "waiting" ? "passing" : "waiting"}`}
          role="status"
          hidden={progress === "whole"}
        >
          {NOTES[progress]}
        </p>
        <div class="sheet" ref={sheet} />
      </article>
      {!isFitToPrint && <PrintedText view={view} />}
    </>
  );
}

/** MkDocs, GitHub and Obsidian each spell a heading's anchor in their own way, but agree on its letters and digits. */
function anchored(sheet: HTMLElement, anchor: string): HTMLElement | undefined {
  const bare = (text: string) =>
    text
      .normalize("NFKD")
      .replace(/[^\p{L}\p{N}]/gu, "")
      .toLowerCase();
  const all = anchor ? [...sheet.querySelectorAll<HTMLElement>("[data-anchor]")] : [];
  const isLoosely = ({ dataset, textContent }: HTMLElement) =>
    [dataset.anchor!, textContent].map(bare).includes(bare(anchor));
  return all.find(({ dataset }) => dataset.anchor === anchor) ?? all.find(isLoosely);
}

/** The browser says nothing of a link to the address that it is at, though the user may have scrolled away. */
function followAgain({ target }: MouseEvent) {
  if ((target as Element).closest("a")?.href === location.href) followRoute();
}

/** Notes how narrow each table can be without breaking a word. The style for paper makes its type small enough for that. */
function measureTables(sheet: HTMLElement): void {
  const tables = [...sheet.querySelectorAll("table")];
  sheet.classList.add("measuring");
  const widths = tables.map((table) => table.offsetWidth / parseFloat(getComputedStyle(table).fontSize));
  sheet.classList.remove("measuring");
  tables.forEach(
    (table, at) => (table.style.cssText = `--ems: ${widths[at]}; --columns: ${table.rows[0].cells.length}`),
  );
}
