// Markdown to HTML, for text that anyone in the fleet may have written. HTML in the text is shown as text, links lead
// only to documents and to web and mail addresses, and nothing is ever fetched: an image is a link to it.

import Slugger from "github-slugger";
import MarkdownIt, { type StateCore, type Token } from "markdown-it";
import { previewLink } from "../route";
import { BOX } from "./checkboxes";
import { isOutside, linkWithin } from "./links";

/** A table with more columns is squeezed to fit on paper. */
const ROOMY_COLUMNS = 12;

/** For a text that is too slow to parse in one go. */
const PIECE_LENGTH = 8000;

/** More would hold up the tab that draws it. A little text can make a lot: tables fill in their missing cells. */
const MOST_TAGS = 100_000;
const MOST_HTML = 10_000_000;

/** A browser can take the square of a paragraph's length to lay it out. */
const LONGEST_BLOCK = 4000;

export interface Rendered {
  html: string;
  isCutShort: boolean;
}

/** As much of the text as a tab can draw. */
export function renderBounded(text: string, name: string, isInPieces: boolean): Rendered {
  const slugger = new Slugger();
  let [html, tags] = ["", 0];
  for (let from = 0, to; from < text.length; from = to) {
    to = (isInPieces && text.indexOf("\n", from + PIECE_LENGTH) + 1) || text.length;
    const piece = splitLongBlocks(renderMarkdown(text.slice(from, to), name, from, slugger));
    for (const { index } of piece.matchAll(/<(?!\/)/g)) {
      const isTooMuch = ++tags > MOST_TAGS || html.length + index > MOST_HTML;
      if (isTooMuch) return { html: html + piece.slice(0, index), isCutShort: true };
    }
    html += piece;
  }
  return { html, isCutShort: false };
}

/** Between two lines where it can, and that does not show. */
function splitLongBlocks(html: string): string {
  let [block, line] = [0, 0];
  return html.replace(/<[^>]*>|&[^;]*;|\n|[^<&\n ]{1,200} ?| /gu, (part) => {
    if (/^<(p|li|t[dh]|h\d|pre)\b/.test(part)) block = line = 0;
    if (part === "\n") line = 0;
    if (part === "\n" || part.startsWith("<")) return part;
    const isSplit = (line === 0 ? block : line) > LONGEST_BLOCK;
    if (isSplit) block = line = 0;
    [block, line] = [block + part.length, line + part.length];
    return isSplit ? `<span class="split"></span>${part}` : part;
  });
}

/** `name` is the document's own, from which its links start. `text` begins at `offset` in it. */
export function renderMarkdown(text: string, name = "", offset = 0, slugger = new Slugger()): string {
  const renderer = new MarkdownIt({ html: false, linkify: true, breaks: true }).disable("image");
  const isLink = (url: string) => isOutside(url) || linkWithin(url, name) !== undefined;
  // A line that defines a link is not shown, and "[14:00]: Calm" is not meant as one.
  renderer.validateLink = (url) => isLink(url) && (isOutside(url) || /^#|\.md(#|$)/.test(url));
  renderer.core.ruler.after("block", "any-link", () => void (renderer.validateLink = isLink));
  renderer.core.ruler.before("inline", "checkboxes", (state) => addCheckboxes(state, text, offset));
  renderer.core.ruler.push("links", (state) => directLinks(state, name));
  renderer.core.ruler.push("anchors", (state) => addAnchors(state, name, slugger));
  renderer.core.ruler.push("tables", markWideTables);
  return renderer.render(text);
}

function markWideTables({ tokens }: StateCore): void {
  let [table, columns] = [tokens[0], 0];
  for (const token of tokens) {
    if (token.type === "table_open") [table, columns] = [token, 0];
    if (token.type === "th_open" && ++columns > ROOMY_COLUMNS) {
      table.attrSet("class", "wide");
      table.attrSet("style", `--columns: ${columns}`);
    }
  }
}

/** Each box knows its offset in `text`. The parser's own copy will not do for that, since it has lost every "\r". */
function addCheckboxes({ tokens, Token }: StateCore, text: string, offset: number): void {
  const lineStarts = [0, ...Array.from(text.matchAll(/\r\n?|\n/g), (end) => end.index + end[0].length)];
  tokens.forEach((inline, index) => {
    const beginsItem = tokens[index - 1]?.type === "paragraph_open" && tokens[index - 2]?.type === "list_item_open";
    const match = beginsItem && BOX.exec(inline.content);
    if (!match) return;
    inline.content = inline.content.slice(match[0].length).trimStart();
    const box = new Token("checkbox", "input", 0);
    box.attrSet("type", "checkbox");
    box.attrSet("aria-label", inline.content || "Done");
    box.attrSet("data-offset", String(offset + text.indexOf("[", lineStarts[inline.map![0]])));
    if (/x/i.test(match[1])) box.attrSet("checked", "");
    inline.children!.push(box);
    tokens[index - 2].attrSet("class", "task");
  });
}

function directLinks({ tokens }: StateCore, name: string): void {
  for (const link of tokens.flatMap(({ children }) => children ?? []).filter(({ type }) => type === "link_open")) {
    const url = String(link.attrGet("href"));
    if (isOutside(url)) {
      link.attrSet("target", "_blank");
      link.attrSet("rel", "noopener noreferrer");
      if (link.info === "auto") link.attrSet("class", "bare");
    } else {
      link.attrSet("href", linkWithin(url, name) ?? previewLink(name));
    }
  }
}

/** An anchor is not an `id`, with which a heading could pass for a part of the page. */
function addAnchors({ tokens, Token }: StateCore, name: string, slugger: Slugger): void {
  tokens.forEach((heading, index) => {
    if (heading.type !== "heading_open") return;
    const children = tokens[index + 1].children!;
    const anchor = slugger.slug(plainText(children));
    heading.attrSet("data-anchor", anchor);
    const link = new Token("link_open", "a", 1);
    link.attrSet("class", "anchor");
    link.attrSet("href", previewLink(name, anchor));
    link.attrSet("title", `#${anchor}`);
    link.attrSet("tabindex", "-1");
    link.attrSet("aria-hidden", "true");
    children.push(link, new Token("link_close", "a", -1));
  });
}

function plainText(tokens: Token[]): string {
  return tokens.map(({ content }) => content).join("");
}
