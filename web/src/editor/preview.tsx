// The document as it reads. It follows changes, but spends at most a tenth of the time on that, so what is on the screen
// may be older than the text. A click on a checkbox is carried over the changes in between.

import { isolateHistory } from "@codemirror/commands";
import { type ChangeDesc, ChangeSet, MapMode } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { followRoute, route } from "../route";
import { boxEdit } from "./checkboxes";
import { followChanges } from "./editor";

const PAUSE_MS = 200;

export function Preview({ view, name }: { view: EditorView; name: string }) {
  const article = useRef<HTMLElement>(null);
  const [render, setRender] = useState<(text: string) => string>();
  const { query } = route.value;

  useEffect(() => {
    article.current!.focus();
    void import("./render").then(({ renderMarkdown }) => setRender(() => (text: string) => renderMarkdown(text, name)));
  }, [name]);

  useLayoutEffect(() => render && keepDrawn(article.current!, view, render), [view, render]);

  useLayoutEffect(() => {
    const anchor = CSS.escape(query.get("preview") ?? "");
    const heading = anchor && article.current!.querySelector(`[data-anchor="${anchor}"]`);
    if (heading) heading.scrollIntoView();
    else article.current!.scrollTo(0, 0);
  }, [query, render]);

  return <article class="preview" ref={article} tabIndex={0} aria-label="Preview" onClick={followAgain} />;
}

/** The browser says nothing of a link to the address that it is at, though the user may have scrolled away. */
function followAgain({ target }: MouseEvent) {
  if ((target as Element).closest("a")?.href === location.href) followRoute();
}

/** Returns how to stop. */
function keepDrawn(article: HTMLElement, view: EditorView, render: (text: string) => string): () => void {
  let undrawn: ChangeDesc;
  let timer: ReturnType<typeof setTimeout>;
  const offsetNow = (box: HTMLElement) => undrawn.mapPos(Number(box.dataset.offset), 1, MapMode.TrackAfter);

  function draw() {
    const start = performance.now();
    const focused = article.querySelector<HTMLElement>(":focus");
    const focusedOffset = focused?.matches("input") ? offsetNow(focused) : null;
    article.innerHTML = render(view.state.doc.toString());
    undrawn = ChangeSet.empty(view.state.doc.length).desc;
    if (view.state.readOnly) for (const box of article.querySelectorAll("input")) box.disabled = true;
    const successor = article.querySelector<HTMLElement>(`[data-offset="${focusedOffset}"]`) ?? article;
    if (focused) successor.focus({ preventScroll: true });
    drawLater(10 * (performance.now() - start));
  }

  function drawLater(ms = 0) {
    clearTimeout(timer);
    // A link or a box that is replaced while the button is down gets no click.
    const drawIfDue = () => (undrawn.empty || article.querySelector("a:active, input:active") ? drawLater() : draw());
    timer = setTimeout(drawIfDue, Math.max(PAUSE_MS, ms));
  }

  function tick({ target }: Event) {
    const box = target as HTMLInputElement;
    const offset = offsetNow(box);
    const changes = offset !== null && boxEdit(view.state.doc, offset, box.checked);
    if (changes && !view.state.readOnly) view.dispatch({ changes, annotations: isolateHistory.of("full") });
    draw();
  }

  draw();
  const stopFollowing = followChanges(view, (changes) => (undrawn = undrawn.composeDesc(changes)));
  article.addEventListener("change", tick);
  return () => {
    clearTimeout(timer);
    stopFollowing();
    article.removeEventListener("change", tick);
  };
}
