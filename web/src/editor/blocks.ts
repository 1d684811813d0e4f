// The preview as a tree of elements, each of which knows where its text begins. The leaves are lines, rows of tables and
// blocks of code, so a change to the text is a change to few of them.

import type { MarkdownIt, Token } from "markdown-it";
import { directionOf } from "../direction";

/** A browser can take the square of a paragraph's length to lay it out. */
const LONGEST_RUN = 4000;

export interface Block {
  /** The offset of its first line in the document. */
  from: number;
  tag: string;
  attributes: [name: string, value: string | number][];
  /** In a leaf, HTML. */
  content: string | Block[];
  /** In a leaf that begins with a checkbox, the offset of its "[". */
  box?: number;
}

/** `lineStarts` has the offset of each line that `tokens` count. */
export function toBlocks(tokens: Token[], parser: MarkdownIt, lineStarts: number[]): Block[] {
  const { renderer, options, utils } = parser;
  let next = 0;

  function lines({ children, map }: Token): Block[] {
    return splitAtBreaks(children!).map((line, index) => ({
      from: lineStarts[map![0] + index],
      tag: "span",
      attributes: [["class", "line"]],
      content: splitLongRuns(renderer.renderInline(line, options, {})),
      box: line[0]?.meta?.box as number | undefined,
    }));
  }

  function insideOf(token: Token): Pick<Block, "content" | "box"> {
    if (token.tag === "code") return { content: `<code>${splitLongRuns(utils.escapeHtml(token.content))}</code>` };
    if (token.nesting === 0) return { content: "" };
    if (token.tag === "tr") {
      const first = next;
      while (tokens[next++].tag !== "tr");
      return { content: splitLongRuns(breakLongWords(renderer.render(tokens.slice(first, next - 1), options, {}))) };
    }
    const parts = siblings();
    // A lone line, or an item's lone paragraph, needs no element of its own.
    const isNeedless = parts.length === 1 && parts[0].tag === (token.tag === "li" ? "p" : "span");
    return isNeedless ? { content: parts[0].content, box: parts[0].box } : { content: parts };
  }

  /** Reads on until the token that closes their parent. */
  function siblings(): Block[] {
    const blocks: Block[][] = [];
    for (let token; (token = tokens[next++]) && token.nesting !== -1;) {
      const [from, tag] = [lineStarts[token.map![0]], token.tag === "code" ? "pre" : token.tag];
      if (token.type === "inline") blocks.push(lines(token));
      else blocks.push([{ from, tag, attributes: token.attrs ?? [], ...insideOf(token) }]);
    }
    return blocks.flat();
  }

  return siblings();
}

/** Each block that reads from the other side than what is `around` it says so. A table's rows follow the table. */
export function setDirections(blocks: Block[], around: string): void {
  for (const block of blocks) {
    const own = block.tag === "pre" ? "ltr" : (directionOf(startOf(block)) ?? around);
    if (own !== around) block.attributes = [...block.attributes, ["dir", own]];
    if (Array.isArray(block.content) && block.tag !== "table") setDirections(block.content, own);
  }
}

function startOf({ content }: Block): string {
  return typeof content === "string"
    ? content.replace(/<[^>]*>|&\w+;/g, "")
    : content.slice(0, 5).map(startOf).join(" ");
}

/** But not inside emphasis or a link. */
function splitAtBreaks(tokens: Token[]): Token[][] {
  const lines: Token[][] = [[]];
  let depth = 0;
  for (const token of tokens) {
    depth += token.nesting;
    if (token.tag === "br" && depth === 0) lines.push([]);
    else lines.at(-1)!.push(token);
  }
  return lines;
}

/** Between two lines where it can, and that does not show. */
function splitLongRuns(html: string): string {
  if (html.length <= LONGEST_RUN) return html;
  let [run, line] = [0, 0];
  return html.replace(/<[^>]*>|&[^;]*;|\n|[^<&\n ]{1,200} ?| /gu, (part) => {
    if (/^<t[dh]\b/.test(part)) run = line = 0;
    if (part === "\n") line = 0;
    if (part === "\n" || part.startsWith("<")) return part;
    const isSplit = (line === 0 ? run : line) > LONGEST_RUN;
    if (isSplit) run = line = 0;
    [run, line] = [run + part.length, line + part.length];
    return isSplit ? `<span class="split"></span>${part}` : part;
  });
}

/** A table keeps its words whole, but an address of 200 characters would leave no room for the other columns. */
function breakLongWords(html: string): string {
  return html.replace(/<[^>]*>|(?:&[^;]*;|[^<&\s]){1,30}/gu, (part) =>
    part.length < 30 || part.startsWith("<") ? part : `${part}<wbr>`,
  );
}
