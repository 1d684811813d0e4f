import type { EditorView } from "@codemirror/view";
import { useLayoutEffect, useRef } from "preact/hooks";

/** The editor draws only what is on the screen, so paper gets a plain copy of the whole text, made when it is needed. */
export function Printed({ view }: { view: EditorView }) {
  const paper = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    const printing = matchMedia("print");
    const fill = () => (paper.current!.textContent = view.state.doc.toString().replace(/\r(?!\n)/g, "[CR]"));
    const clear = () => printing.matches || paper.current!.replaceChildren();
    const ending = new AbortController();
    const options = { signal: ending.signal };
    addEventListener("beforeprint", fill, options);
    addEventListener("afterprint", clear, options);
    // Some browsers send only this.
    printing.addEventListener("change", () => (printing.matches ? fill() : clear()), options);
    if (printing.matches) fill();
    return () => ending.abort();
  }, [view]);
  return <div class="printed" ref={paper} />;
}
