// Markdown to the preview's blocks, for text that anyone in the fleet may have written. No HTML of the text reaches the
// page, links lead only to what the fleet has and to web and mail addresses, and nothing is ever fetched from the web.

import Slugger from "github-slugger";
import MarkdownIt, { type StateCore } from "markdown-it";
import { hasRightToLeft } from "../direction";
import { type Block, setDirections, toBlocks } from "./blocks";
import { BOX } from "./checkboxes";
import { hideUsedDefinitions, showDefinitions } from "./definitions";
import { frontMatter } from "./front-matter";
import { handbook } from "./handbook";
import { addAnchors, directLinks, takeChosenAnchors } from "./link-tokens";
import { isOutside, Links, type Names } from "./links";

const PROSE_LENGTH = 30;

/** For a text that is too slow to parse in one go. */
const PIECE_LENGTH = 8000;

/** More would hold up the tab that draws it. A little text can make a lot: tables fill in their missing cells. */
const MOST_TAGS = 100_000;
const MOST_HTML = 10_000_000;

const NO_NAMES = { documents: [], files: [] };

export interface Rendered {
  blocks: Block[];
  isCutShort: boolean;
}

/** As much of the text as a tab can draw. `name` is the document's own, from which its links start. */
export function renderBounded(text: string, name: string, isInPieces: boolean, names: Names = NO_NAMES): Rendered {
  const links = new Links(name, names);
  const [slugger, room] = [new Slugger(), { tags: MOST_TAGS, html: MOST_HTML }];
  const start = text.startsWith("\ufeff") ? 1 : 0;
  const [matter, length = 0] = frontMatter(text.slice(start), start, new MarkdownIt().utils.escapeHtml) ?? [];
  const pieces = [matter ? [matter] : []];
  for (let from = start + length, to; from < text.length && !isOverdrawn(room); from = to) {
    to = (isInPieces && text.indexOf("\n", from + PIECE_LENGTH) + 1) || text.length;
    pieces.push(fit(renderPiece(text.slice(from, to), links, from, slugger), room));
  }
  if (hasRightToLeft(text)) setDirections(pieces.flat(), "ltr");
  return { blocks: pieces.flat(), isCutShort: isOverdrawn(room) };
}

type Room = { tags: number; html: number };

const isOverdrawn = ({ tags, html }: Room) => tags < 0 || html < 0;

/** The start of `blocks` for which there is `room`, which it uses up. */
function fit(blocks: Block[], room: Room): Block[] {
  return blocks.flatMap((block) => {
    room.tags--;
    if (isOverdrawn(room)) return [];
    const { content } = block;
    return { ...block, content: typeof content === "string" ? fitHtml(content, room) : fit(content, room) };
  });
}

function fitHtml(html: string, room: Room): string {
  const roomBefore = room.html;
  room.html -= html.length;
  for (const { index } of html.matchAll(/<(?!\/)/g))
    if (--room.tags < 0 || index > roomBefore) return html.slice(0, index);
  return html;
}

/** `text` begins at `offset` in its document. */
function renderPiece(text: string, links: Links, offset: number, slugger: Slugger): Block[] {
  // The parser's own copy of the text will not do for offsets, since it has lost every "\r".
  const lineStarts = [offset, ...Array.from(text.matchAll(/\r\n?|\n/g), (end) => offset + end.index + end[0].length)];
  const boxOn = (line: number) => offset + text.indexOf("[", lineStarts[line] - offset);
  const parser = new MarkdownIt({ html: false, linkify: true, breaks: true }).use(handbook);
  const isLink = (url: string) => isOutside(url) || links.ofPath(url) !== undefined;
  // "[14:00]: Calm" is not meant to make a link of every "[14:00]".
  parser.validateLink = (url) =>
    isLink(url) && (isOutside(url) || /^#|\.md(#|$)/.test(url) || links.ofPath(url)?.kind === "file");
  const { ruler } = parser.core;
  ruler.after("block", "any-link", () => void (parser.validateLink = isLink));
  ruler.at("strip_references", showDefinitions);
  ruler.before("inline", "checkboxes", (state) => addCheckboxes(state, boxOn));
  ruler.before("inline", "surplus-cells", keepSurplusCells);
  ruler.before("inline", "chosen-anchors", takeChosenAnchors);
  ruler.push("definitions", hideUsedDefinitions);
  ruler.push("links", (state) => directLinks(state, links));
  ruler.push("anchors", (state) => addAnchors(state, links.from, slugger));
  ruler.push("tables", prepareTables);
  return toBlocks(parser.parse(text, {}), parser, lineStarts);
}

/** Markdown drops the cells that have no heading. They are shown in their row's last cell instead. */
function keepSurplusCells({ tokens, src }: StateCore): void {
  let lines: string[] | undefined;
  let cells: string[] = [];
  tokens.forEach((token, index) => {
    if (token.type === "tr_open") {
      const row = (lines ??= src.split("\n"))[token.map![0]].trimEnd();
      cells = row
        .replace(/^[\s>]*\|?/, "")
        .split(/(?<!\\)\|/)
        .reverse();
    }
    if (token.type === "td_open") cells.pop();
    if (token.type !== "tr_close" || tokens[index - 1].type !== "td_close") return;
    for (const cell of cells.reverse().filter((cell) => cell.trim())) tokens[index - 2].content += ` | ${cell.trim()}`;
  });
}

/** A wide table scrolls, by the keyboard too, and does not squeeze its sentences to a word a line. */
function prepareTables({ tokens }: StateCore): void {
  tokens.forEach((token, index) => {
    if (token.type === "table_open") token.attrSet("tabindex", "0");
    if (token.type === "td_open" && tokens[index + 1].content.length > PROSE_LENGTH) token.attrSet("class", "prose");
  });
}

function addCheckboxes({ tokens, Token }: StateCore, boxOn: (line: number) => number): void {
  tokens.forEach((inline, index) => {
    const beginsItem = tokens[index - 1]?.type === "paragraph_open" && tokens[index - 2]?.type === "list_item_open";
    const match = beginsItem && BOX.exec(inline.content);
    if (!match) return;
    inline.content = inline.content.slice(match[0].length).trimStart();
    const box = new Token("checkbox", "input", 0);
    box.attrSet("type", "checkbox");
    box.attrSet("aria-label", inline.content || "Done");
    box.meta = { box: boxOn(inline.map![0]) };
    if (/x/i.test(match[1])) box.attrSet("checked", "");
    inline.children!.push(box);
    tokens[index - 2].attrSet("class", "task");
  });
}
