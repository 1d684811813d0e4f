import type { Text } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { useEffect, useRef } from "preact/hooks";

const PAUSE_MS = 200;

/** The document as it reads. It follows changes, but spends at most a tenth of the time on that. */
export function Preview({ view }: { view: EditorView }) {
  const article = useRef<HTMLElement>(null);
  useEffect(() => {
    const element = article.current!;
    let drawn: Text | undefined;
    async function draw() {
      const { renderMarkdown } = await import("./render");
      if (!element.isConnected) return;
      const start = performance.now();
      if (drawn !== view.state.doc) element.innerHTML = renderMarkdown((drawn = view.state.doc).toString());
      setTimeout(draw, Math.max(PAUSE_MS, 10 * (performance.now() - start)));
    }
    void draw();
    element.focus();
  }, [view]);
  return <article class="preview" ref={article} tabIndex={0} aria-label="Preview" />;
}
