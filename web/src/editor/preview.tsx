// The document as it reads. It follows changes, but spends at most a tenth of the time on that, so what is on the screen
// may be older than the text. A click on a checkbox is carried over the changes in between.

import { isolateHistory } from "@codemirror/commands";
import { type ChangeDesc, ChangeSet, MapMode } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { followRoute, route } from "../route";
import { boxEdit } from "./checkboxes";
import { followChanges } from "./editor";
import { FAILED, Renderer } from "./renderer";

const PAUSE_MS = 200;
const LATE_MS = 2000;

/** A change has waited for some seconds to be drawn. */
export const isPreviewLate = signal(false);

export function Preview({ view, name }: { view: EditorView; name: string }) {
  const article = useRef<HTMLElement>(null);
  const [isDrawn, setDrawn] = useState(false);
  const { query } = route.value;

  useLayoutEffect(() => {
    article.current!.focus();
    return keepDrawn(article.current!, view, new Renderer(name), setDrawn);
  }, [view, name]);

  useLayoutEffect(() => {
    const anchor = CSS.escape(query.get("preview") ?? "");
    const heading = anchor && article.current!.querySelector(`[data-anchor="${anchor}"]`);
    if (heading) heading.scrollIntoView();
    else article.current!.scrollTo(0, 0);
  }, [query, isDrawn]);

  return <article class="preview" ref={article} tabIndex={0} aria-label="Preview" onClick={followAgain} />;
}

/** The browser says nothing of a link to the address that it is at, though the user may have scrolled away. */
function followAgain({ target }: MouseEvent) {
  if ((target as Element).closest("a")?.href === location.href) followRoute();
}

/** Returns how to stop. */
function keepDrawn(
  article: HTMLElement,
  view: EditorView,
  renderer: Renderer,
  onDrawn: (isDrawn: boolean) => void,
): () => void {
  const none = () => ChangeSet.empty(view.state.doc.length).desc;
  /** The changes since the text that is on the screen, and since the one that was last given to the renderer. */
  let [undrawn, unrendered]: ChangeDesc[] = [none(), none()];
  let isDue = true;
  let ticks = 0;
  let isStopped = false;
  let lateness: ReturnType<typeof setTimeout> | undefined;
  const offsetNow = (box: HTMLElement) => undrawn.mapPos(Number(box.dataset.offset), 1, MapMode.TrackAfter);
  const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

  function watchLateness(isDrawn: boolean) {
    if (isDrawn) {
      clearTimeout(lateness);
      lateness = undefined;
      isPreviewLate.value = false;
    }
    if (!undrawn.empty && !isStopped) lateness ??= setTimeout(() => (isPreviewLate.value = true), LATE_MS);
  }

  async function follow() {
    while (!isStopped) {
      const ms = isDue || !undrawn.empty ? await draw() : 0;
      await pause(Math.max(PAUSE_MS, 10 * ms));
    }
  }

  /** Returns how long it held up the tab. */
  async function draw(): Promise<number> {
    const ticksBefore = ticks;
    unrendered = none();
    const html = await renderer.render(view.state.doc.toString());
    // A link or a box that is replaced while the button is down gets no click.
    while (article.querySelector("a:active, input:active")) await pause(PAUSE_MS);
    // It would show a box as it was before its click.
    if (isStopped || ticks !== ticksBefore) return 0;
    const start = performance.now();
    const focused = article.querySelector<HTMLElement>(":focus");
    const focusedOffset = focused?.matches("input") ? offsetNow(focused) : null;
    article.innerHTML = html ?? FAILED;
    [undrawn, isDue] = [unrendered, html === undefined];
    const boxes = [...article.querySelectorAll("input")];
    if (view.state.readOnly) for (const box of boxes) box.disabled = true;
    const successor = focusedOffset === null ? undefined : boxes.find((box) => offsetNow(box) === focusedOffset);
    if (focused) (successor ?? article).focus({ preventScroll: true });
    onDrawn(!isDue);
    watchLateness(true);
    // Laying it out is most of the work.
    void article.scrollHeight;
    return isDue ? PAUSE_MS : performance.now() - start;
  }

  function tick({ target }: Event) {
    const box = target as HTMLInputElement;
    const offset = offsetNow(box);
    const changes = offset !== null && boxEdit(view.state.doc, offset, box.checked);
    if (changes && !view.state.readOnly) view.dispatch({ changes, annotations: isolateHistory.of("full") });
    [ticks, isDue] = [ticks + 1, true];
  }

  const stopFollowing = followChanges(view, (changes) => {
    [undrawn, unrendered] = [undrawn.composeDesc(changes), unrendered.composeDesc(changes)];
    watchLateness(false);
  });
  article.addEventListener("change", tick);
  void follow();
  return () => {
    isStopped = true;
    watchLateness(true);
    renderer.stop();
    stopFollowing();
    article.removeEventListener("change", tick);
  };
}
