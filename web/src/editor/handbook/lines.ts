import type { StateBlock } from "markdown-it";

/** For a block that may follow a paragraph's line with no empty line between. */
export const INTERRUPTS = { alt: ["paragraph", "reference", "blockquote"] };

/** Without its indent, and without the marks of the quotes and lists that it is in. */
export const lineText = (state: StateBlock, line: number) =>
  state.src.slice(state.bMarks[line] + state.tShift[line], state.eMarks[line]);
