// Warning boxes: "!!! danger" of MkDocs, with its "???" and "===", and "> [!WARNING]" of GitHub and Obsidian. None is
// ever folded away, so a reader, a search of the page and paper all get the whole procedure.

import { slug } from "github-slugger";
import type { MarkdownIt, StateBlock, StateCore, Token } from "markdown-it";
import { INTERRUPTS, lineText } from "./lines";

const TONES = {
  grave: ["danger", "error", "caution", "failure", "fail", "missing", "bug"],
  waiting: ["warning", "attention", "important"],
  well: ["tip", "hint", "success", "check", "done"],
};

const INDENTED = /^(?:!!!|\?\?\?\+?) *([\w-]+)(?: +(.*))?$|^===[+!]? +(".*")$/;
const QUOTED = /^\[!([^\]\n|]+)(?:\|[^\]\n]*)?\][+-]?(.*)\n?/;
const INDENT = 4;

export function boxes(parser: MarkdownIt): void {
  parser.block.ruler.before("table", "indented-box", indentedBox, INTERRUPTS);
  parser.core.ruler.after("block", "quoted-boxes", quotedBoxes);
}

function opening(Token: StateCore["Token"], kind: string, title: string, map: [number, number]): Token[] {
  const tone = Object.entries(TONES).find(([, kinds]) => kinds.includes(kind.toLowerCase()))?.[0];
  const box = Object.assign(new Token("box_open", "div", 1), { map });
  box.attrSet("class", tone ? `box ${tone}` : "box");
  box.attrSet("role", "note");
  const name = kind.charAt(0).toUpperCase() + kind.slice(1).toLowerCase();
  // Colour alone would not tell a danger from a tip, on paper or to every eye.
  const isNamed = tone && tone !== "well" && !title.toLowerCase().includes(kind.toLowerCase());
  const content = title && isNamed ? `${name}: ${title}` : title || name;
  const heading = Object.assign(new Token("box_title_open", "p", 1), { map });
  heading.attrSet("class", "box-title");
  const words = Object.assign(new Token("inline", "", 0), { map, content, children: [] });
  return [box, heading, words, new Token("box_title_close", "p", -1)];
}

function indentedBox(state: StateBlock, first: number, end: number, isAsking: boolean): boolean {
  const match = state.sCount[first] - state.blkIndent < INDENT && INDENTED.exec(lineText(state, first).trimEnd());
  if (!match) return false;
  const { blkIndent, lineMax } = state;
  const inside = state.sCount[first] + 2;
  let after = first + 1;
  while (after < end && (state.isEmpty(after) || state.sCount[after] >= inside)) after++;
  const body = state.skipEmptyLines(first + 1);
  const [, kind = "", rest = match[3] ?? ""] = match;
  const quoted = /^[\w -]*"(.*)"$/.exec(rest)?.[1];
  // A log's "!!! pump failed" is no box.
  if (body >= after && quoted === undefined) return false;
  if (isAsking) return true;
  const title = quoted ?? rest.replace(/^inline( end)?$/, "");
  const [box, heading, ...words] = opening(state.Token, kind, title, [first, after]);
  // A link finds a tab by the words of its title. The prefix leaves the exact anchor to a heading that reads the same.
  if (!kind) heading.attrSet("data-anchor", `tab-${slug(title)}`);
  state.tokens.push(box, heading, ...words);
  state.level++;
  // Authors indent by two, three or four.
  state.blkIndent = Math.min(state.sCount[first] + INDENT, ...(body < after ? [state.sCount[body]] : []));
  state.lineMax = after;
  state.line = first + 1;
  state.md.block.tokenize(state, first + 1, after);
  Object.assign(state, { blkIndent, lineMax });
  state.push("box_close", "div", -1);
  return true;
}

function quotedBoxes(state: StateCore): void {
  const tokens: Token[] = [];
  for (let index = 0; index < state.tokens.length; index++) {
    const [quote, paragraph, words] = state.tokens.slice(index, index + 3);
    const match = quote.type === "blockquote_open" && paragraph.type === "paragraph_open" && QUOTED.exec(words.content);
    if (!match) {
      tokens.push(quote);
      continue;
    }
    tokens.push(...opening(state.Token, match[1], match[2].trim(), quote.map!));
    words.content = words.content.slice(match[0].length);
    paragraph.map = words.map = [words.map![0] + 1, words.map![1]];
    if (!words.content) index += 3;
  }
  state.tokens = tokens;
}
