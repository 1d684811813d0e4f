// Rows that were pasted from a spreadsheet have a tab between their cells. Markdown would make one space of any number
// of tabs, and so move a figure into the column of an empty cell.

import type { MarkdownIt, StateBlock } from "markdown-it";
import { INTERRUPTS } from "./lines";

/** A word processor puts a tab after a list's mark. */
const OTHER_BLOCK = /^\s*(?:[-*+>]|#+|\d+[.)])[ \t]/;

export function cells(parser: MarkdownIt): void {
  parser.block.ruler.before("table", "cells", tabbedRows, INTERRUPTS);
}

function tabbedRows(state: StateBlock, first: number, end: number, isAsking: boolean): boolean {
  if (state.blkIndent > 0) return false;
  const rows: string[][] = [];
  for (let line = first; line < end && !(isAsking && rows.length === 2); line++) {
    const text = state.src.slice(state.bMarks[line], state.eMarks[line]);
    const row = text.split("\t");
    if (row.length < 2 || (OTHER_BLOCK.test(text) && (row.length === 2 || !row[0]))) break;
    // Indented by tabs, it is code.
    if (rows.length === 1 && !row[0].trim() && !rows[0][0].trim()) break;
    rows.push(row);
  }
  if (rows.length < 2 || rows.slice(0, 2).every((row) => row.filter((cell) => cell.trim()).length < 2)) return false;
  if (isAsking) return true;
  state.line = first + rows.length;
  // Headings behind an empty corner look indented, so the paragraph above has taken them for its last line.
  const [above, words] = [state.src.slice(state.bMarks[first - 1], state.eMarks[first - 1]), state.tokens.at(-2)];
  if (above.startsWith("\t") && words?.type === "inline" && words.map?.[1] === first && words.map[0] < first - 1) {
    words.content = words.content.slice(0, words.content.lastIndexOf("\n"));
    rows.unshift(above.split("\t"));
    first--;
  }
  state.push("table_open", "table", 1).map = state.push("tbody_open", "tbody", 1).map = [first, state.line];
  rows.forEach((row, index) => {
    state.push("tabbed_row_open", "tr", 1).map = [first + index, first + index + 1];
    for (const cell of row) {
      state.push("td_open", "td", 1);
      Object.assign(state.push("inline", "", 0), { content: cell.trim(), children: [] });
      state.push("td_close", "td", -1);
    }
    state.push("tabbed_row_close", "tr", -1);
  });
  state.push("tbody_close", "tbody", -1);
  state.push("table_close", "table", -1);
  return true;
}
