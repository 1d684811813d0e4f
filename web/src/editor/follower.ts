// Keeps the preview in step with the editor's text. Drawing takes a moment, so what is on the screen may be older than
// the text. A click on a checkbox is carried over the changes in between.

import { isolateHistory } from "@codemirror/commands";
import { type ChangeDesc, ChangeSet } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import { markBlocks } from "../conflicts/marks";
import { boxEdit } from "./checkboxes";
import { followChanges } from "./editor";
import { areNamesKnown, followNames, knownNames } from "./known-names";
import type { Names } from "./links";
import { Renderer } from "./renderer";
import { Sheet, tracked } from "./sheet";
import { drawSteadily } from "./steady";

const PAUSE_MS = { least: 200, most: 1000 };
const LATE_MS = 2000;
/** The first drawing waits so long for the names that its links lead to. */
const NAMES_MS = 2000;

/** A change has waited for some seconds to be drawn. */
export const isPreviewLate = signal(false);

export type Progress = "waiting" | "whole" | "in-pieces" | "cut-short" | "failed";

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

export class Follower {
  private readonly sheet: Sheet;
  private readonly scroller: HTMLElement;
  private readonly renderer: Renderer;
  private readonly ending = new AbortController();
  /** The changes since the text that is on the screen. */
  private undrawn: ChangeDesc;
  /** Those since the text that was last given to the renderer. */
  private unrendered: ChangeDesc;
  private isDue = true;
  private names?: Names;
  private ticks = 0;
  private isTicking = false;
  private pointer?: number;
  private lateness?: ReturnType<typeof setTimeout>;

  /** The first drawing is scrolled to the offset `start`. */
  constructor(
    element: HTMLElement,
    private readonly view: EditorView,
    name: string,
    private start: number | undefined,
    private readonly onProgress: (progress: Progress) => void,
  ) {
    [this.sheet, this.scroller, this.renderer] = [new Sheet(element), element.parentElement!, new Renderer(name)];
    this.undrawn = this.unrendered = ChangeSet.empty(view.state.doc.length).desc;
    const { signal } = this.ending;
    signal.onabort = followChanges(view, (changes) => this.note(changes));
    signal.addEventListener("abort", followNames());
    this.scroller.addEventListener("change", ({ target }) => this.tick(target as HTMLInputElement), { signal });
    this.scroller.addEventListener("pointermove", ({ clientY }) => (this.pointer = clientY), { signal });
    this.scroller.addEventListener("pointerleave", () => (this.pointer = undefined), { signal });
    void this.follow();
  }

  /** The offset, in the editor's text, of what is at the top of the screen. */
  get top(): number {
    const drawn = this.start ?? this.sheet.leafAtHeight(this.scroller.getBoundingClientRect().top + 1)?.from ?? 0;
    return drawn && this.undrawn.mapPos(drawn, 1);
  }

  stop(): void {
    this.ending.abort();
    this.renderer.stop();
    this.endLateness();
    this.sheet.element.replaceChildren();
  }

  private note(changes: ChangeDesc): void {
    [this.undrawn, this.unrendered] = [this.undrawn.composeDesc(changes), this.unrendered.composeDesc(changes)];
    // A box shows its own tick at once.
    if (!changes.empty && !this.isTicking) this.awaitLateness();
  }

  private awaitLateness(): void {
    this.lateness ??= setTimeout(() => (isPreviewLate.value = true), LATE_MS);
  }

  private endLateness(): void {
    clearTimeout(this.lateness);
    this.lateness = undefined;
    isPreviewLate.value = false;
  }

  private async follow(): Promise<void> {
    for (let ms = 0; ms < NAMES_MS && !areNamesKnown(); ms += 10) await pause(10);
    while (!this.ending.signal.aborted) {
      this.isDue ||= this.names !== knownNames.peek();
      const ms = this.isDue || !this.undrawn.empty ? await this.draw() : 0;
      if (this.undrawn.empty) markBlocks(this.sheet, this.view.state);
      await pause(Math.min(PAUSE_MS.most, Math.max(PAUSE_MS.least, 4 * ms)));
    }
  }

  /** Returns how long it held up the tab. */
  private async draw(): Promise<number> {
    const { ticks, undrawn: changes, view, sheet } = this;
    this.unrendered = ChangeSet.empty(view.state.doc.length).desc;
    const rendered = await this.renderer.render(view.state.doc.toString(), (this.names = knownNames.peek()));
    // A link or a box that is replaced while the button is down gets no click.
    while (sheet.element.querySelector("a:active, input:active")) await pause(PAUSE_MS.least);
    // It would show a box as it was before its click.
    if (this.ending.signal.aborted || this.ticks !== ticks) return 0;
    if (!rendered) return (this.onProgress("failed"), Infinity);
    const began = performance.now();
    drawSteadily(sheet, rendered.blocks, changes, this.pointer);
    if (this.start) sheet.leafAt(changes.mapPos(this.start, 1))?.element.scrollIntoView();
    [this.undrawn, this.isDue, this.start] = [this.unrendered, false, undefined];
    this.onProgress(rendered.isCutShort ? "cut-short" : this.renderer.isInPieces ? "in-pieces" : "whole");
    this.endLateness();
    if (!this.undrawn.empty) this.awaitLateness();
    return performance.now() - began;
  }

  private tick(box: HTMLInputElement): void {
    const { state } = this.view;
    const leaf = this.sheet.leafOf(box);
    const offset = tracked(this.undrawn, leaf.box!);
    const changes = offset !== null && boxEdit(state.doc, offset, box.checked);
    this.isTicking = true;
    if (changes && !state.readOnly) this.view.dispatch({ changes, annotations: isolateHistory.of("full") });
    // Its element no longer shows this HTML, so it must be drawn again even if the text ends up as it was.
    leaf.content = "";
    [this.ticks, this.isDue, this.isTicking] = [this.ticks + 1, true, false];
  }
}
