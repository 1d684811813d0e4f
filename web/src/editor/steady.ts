// While others edit, the preview keeps still what its reader is pointing at, or else its top line.

import type { ChangeDesc } from "@codemirror/state";
import { countWhile } from "../sync/runs";
import type { Block } from "./blocks";
import { type Sheet, tracked } from "./sheet";

/** About as long as a finger takes to change course. */
const UNSETTLED_MS = 1000;

/** It takes no click for a moment. */
export function unsettle(element: Element): void {
  element.animate({ pointerEvents: ["none", "none"], opacity: [0.3, 1] }, UNSETTLED_MS);
}

const topOf = (element: Element) => element.getBoundingClientRect().top;

/** `pointer` is the height of the mouse on the screen, while it is over the preview. */
export function drawSteadily(sheet: Sheet, blocks: Block[], changes: ChangeDesc, pointer?: number): void {
  const scroller = sheet.element.parentElement!;
  const isAnchored = pointer !== undefined || scroller.scrollTop > 0;
  const anchor = isAnchored ? sheet.leafAtHeight(pointer ?? topOf(scroller)) : undefined;
  const anchorTop = anchor ? topOf(anchor.element) : 0;
  const offsetAfter = (box: HTMLInputElement) => tracked(changes, sheet.leafOf(box).box!);
  const boxTops = new Map(boxesInView(scroller).map((box) => [offsetAfter(box), topOf(box)]));
  const focused = sheet.element.querySelector(":focus");
  const focusedBox = focused instanceof HTMLInputElement ? offsetAfter(focused) : null;

  sheet.draw(blocks, changes);

  const successor = anchor && sheet.leafAt(changes.mapPos(anchor.box ?? anchor.from, 1));
  const shift = () => (successor ? topOf(successor.element) - anchorTop : 0);
  scrollBy(sheet.element, shift, pointer !== undefined && anchor?.box !== undefined);
  // A box that has slid under a pointer or a finger is not the one that its click was meant for.
  for (const box of boxTops.size > 0 ? boxesInView(scroller) : []) {
    const hasMoved = Math.abs((boxTops.get(sheet.leafOf(box).box!) ?? Infinity) - topOf(box)) > 2;
    if (hasMoved) unsettle(box);
  }
  if (focused && !focused.isConnected) {
    const leaf = focusedBox === null ? undefined : sheet.leafAt(focusedBox);
    const box = leaf?.box === focusedBox ? leaf.element.querySelector("input") : null;
    (box ?? scroller).focus({ preventScroll: true });
  }
}

/** A short list cannot scroll, unless it `mayAddRoom` above or below itself. */
function scrollBy(sheet: HTMLElement, shift: () => number, mayAddRoom: boolean): void {
  const scroller = sheet.parentElement!;
  sheet.style.marginTop = sheet.style.minHeight = "";
  const top = shift() + scroller.scrollTop;
  if (mayAddRoom && top < 0) sheet.style.marginTop = `${-top}px`;
  if (mayAddRoom && top > 0) sheet.style.minHeight = `${top + scroller.clientHeight}px`;
  if (top !== scroller.scrollTop) scroller.scrollTop = top;
}

function boxesInView(scroller: HTMLElement): HTMLInputElement[] {
  const boxes = [...scroller.querySelectorAll("input")];
  const { top, bottom } = scroller.getBoundingClientRect();
  const above = (y: number) => countWhile(boxes, (box) => topOf(box) < y);
  return boxes.slice(Math.max(0, above(top) - 1), above(bottom));
}
