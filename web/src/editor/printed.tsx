import type { EditorView } from "@codemirror/view";
import { useLayoutEffect, useRef } from "preact/hooks";
import { withConflictsNamed } from "../conflicts/marks";
import { utc } from "../format";
import { status } from "../peer/status";

/** The editor draws only what is on the screen, so paper gets a plain copy of the whole text. */
export function PrintedText({ view }: { view: EditorView }) {
  return <OnPaper class="printed" text={() => withConflictsNamed(view.state).replace(/\r(?!\n)/g, "[CR]")} />;
}

/** Paper goes out of date without saying so. */
export function PrintedWhen() {
  const { name, site } = status.peek()!;
  return <OnPaper class="printed-when" text={() => `Printed ${utc(Date.now() / 1000)} by ${name} at ${site}`} />;
}

/** Text that is made only when it is about to be printed. */
function OnPaper(props: { class: string; text: () => string }) {
  const paper = useRef<HTMLDivElement>(null);
  usePrinting(
    () => (paper.current!.textContent = props.text()),
    () => paper.current!.replaceChildren(),
  );
  return <div class={props.class} ref={paper} />;
}

export function usePrinting(prepare: () => void, tidy = () => {}): void {
  useLayoutEffect(() => {
    const printing = matchMedia("print");
    const ending = new AbortController();
    const options = { signal: ending.signal };
    addEventListener("beforeprint", prepare, options);
    addEventListener("afterprint", () => printing.matches || tidy(), options);
    // Some browsers send only this.
    printing.addEventListener("change", () => (printing.matches ? prepare() : tidy()), options);
    if (printing.matches) prepare();
    return () => ending.abort();
  }, []);
}
