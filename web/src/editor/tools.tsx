// The buttons above a document.

import { redo, undo } from "@codemirror/commands";
import { openSearchPanel } from "@codemirror/search";
import type { Command, EditorView } from "@codemirror/view";
import type { ComponentChildren } from "preact";

/** A click on one leaves the cursor in the text. */
export function Tools({ children }: { children: ComponentChildren }) {
  const keepFocus = (event: MouseEvent) => (event.target as Element).closest("dialog") || event.preventDefault();
  return (
    <div class="tools" onMouseDown={keepFocus}>
      {children}
    </div>
  );
}

/** For a screen that has no Ctrl key. */
export function TouchTools({ view, isReadOnly }: { view: EditorView; isReadOnly: boolean }) {
  const button = (label: string, run: Command, symbol = label) => (
    <button class="quiet touch-only" aria-label={label} data-repeats onClick={() => run(view)}>
      {symbol}
    </button>
  );
  return [!isReadOnly && [button("Undo", undo), button("Redo", redo, "↷")], button("Find", openSearchPanel)];
}
