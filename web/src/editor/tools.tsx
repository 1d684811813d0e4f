// The buttons above a document.

import { redo, undo } from "@codemirror/commands";
import { openSearchPanel } from "@codemirror/search";
import type { EditorView } from "@codemirror/view";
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
  const commands = { Find: openSearchPanel, ...(isReadOnly ? {} : { Undo: undo, Redo: redo }) };
  return Object.entries(commands).map(([label, run]) => (
    <button class="quiet touch-only" onClick={() => run(view)}>
      {label}
    </button>
  ));
}
