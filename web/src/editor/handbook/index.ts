// What handbooks add to Markdown: those of MkDocs, GitHub and Obsidian. Each block must have a `map`, and come in the
// order of the text, since `toBlocks` tells from that where it begins.

import type { MarkdownIt } from "markdown-it";
import mark from "markdown-it-mark";
import { boxes } from "./boxes";
import { cells } from "./cells";
import { footnotes } from "./footnotes";
import { someHtml } from "./html";
import { wikiLinks } from "./wiki-links";

export function handbook(parser: MarkdownIt): void {
  parser.use(mark).use(boxes).use(cells).use(footnotes).use(someHtml).use(wikiLinks);
}
