// The few tags that handbooks use. No HTML of the text reaches the page: a known tag is written anew without its
// attributes, or becomes a link or a picture as Markdown's own do. Any other stays text, as a log's "<name>" must.

import type { MarkdownIt, StateBlock, StateInline } from "markdown-it";
import { INTERRUPTS, lineText } from "./lines";

const STYLES = [
  "b",
  "strong",
  "i",
  "em",
  "u",
  "s",
  "del",
  "ins",
  "sub",
  "sup",
  "kbd",
  "mark",
  "small",
  "code",
  "ul",
  "ol",
  "li",
];
const WRAPPERS = [
  "div",
  "span",
  "p",
  "center",
  "font",
  "figure",
  "figcaption",
  "details",
  "summary",
  "label",
  "dl",
  "dt",
  "dd",
];
const OF_PICTURES = ["src", "alt", "title", "width", "height", "class", "style", "align", "loading", "id"];
const COMMENTS = [
  ["<!--", "-->"],
  ["%%", "%%"],
];

const ATTRIBUTE = /([\w:-]+)(?:\s*=\s*(?:"([^"]*)"|'([^']*)'|([^\s"'<>]+)))?/g;
const TAG = /<(\/?)([a-z]+)((?:\s(?:"[^"<]*"|'[^'<]*'|[^"'<>])*?)?)\s*\/?>/iy;
const WRAPPERS_ALONE = new RegExp(`^(?:</?(?:${WRAPPERS.join("|")})(?:\\s[^<>]*)?>\\s*)+$`, "i");
/** MkDocs' attributes, after a picture or a link. */
const BRACES = /\{:?(?:\s*(?:[.#][\w-]+|[\w-]+=(?:"[^"]*"|[^\s"}]+))(?=[\s}]))+\s*\}/y;
/** An ornament of Material for MkDocs, whose drawing is not in the handbook. */
const ICON = /:(?:material|fontawesome|octicons)-[a-z\d-]+:(?:\{[ .\w-]*\})?/y;

export function someHtml(parser: MarkdownIt): void {
  parser.block.ruler.before("html_block", "unseen-lines", unseenLines, INTERRUPTS);
  parser.inline.ruler.before("html_inline", "comment", comment);
  parser.inline.ruler.before("html_inline", "tag", tag);
  parser.inline.ruler.before("html_inline", "braces", braces);
  parser.inline.ruler.before("html_inline", "icon", icon);
}

/** Where the comment that begins `at` that offset ends. */
function endOfComment(text: string, at: number): number | undefined {
  const [opening, closing] = COMMENTS.find(([opening]) => text.startsWith(opening, at)) ?? [];
  const end = opening ? text.indexOf(closing, at + opening.length) : -1;
  // Neither "5%% of 9%%" nor a rule of per cent signs is one.
  const isSign = opening === "%%" && (/\S/.test(text[at - 1] ?? "") || text[at + 2] === "%");
  return end < 0 || isSign ? undefined : end + closing.length;
}

function unseenLines(state: StateBlock, first: number, end: number, isAsking: boolean): boolean {
  let last = first;
  if (!WRAPPERS_ALONE.test(lineText(state, first))) {
    const after = endOfComment(state.src, state.bMarks[first] + state.tShift[first]);
    if (after === undefined) return false;
    while (last < end && state.eMarks[last] < after) last++;
    if (last === end || state.src.slice(after, state.eMarks[last]).trim()) return false;
  }
  if (isAsking) return true;
  state.line = last + 1;
  if (/^<[a-z][^<]*$/i.test(lineText(state, first))) indentedContents(state, end);
  return true;
}

/** Lines that are indented right under an opening tag, as a figure's picture often is, are no code. */
function indentedContents(state: StateBlock, end: number): void {
  const { line, blkIndent, lineMax, sCount } = state;
  let after = line;
  while (after < end && !state.isEmpty(after) && sCount[after] >= Math.max(sCount[line], blkIndent + 4)) after++;
  if (after === line) return;
  Object.assign(state, { blkIndent: sCount[line], lineMax: after, level: state.level + 1 });
  state.md.block.tokenize(state, line, after);
  Object.assign(state, { blkIndent, lineMax, level: state.level - 1 });
}

function comment(state: StateInline): boolean {
  const end = endOfComment(state.src, state.pos);
  if (end === undefined || end > state.posMax) return false;
  state.pos = end;
  return true;
}

function matchHere(pattern: RegExp, { src, pos, posMax }: StateInline): RegExpExecArray | undefined {
  pattern.lastIndex = pos;
  const match = pattern.exec(src);
  return match && pattern.lastIndex <= posMax ? match : undefined;
}

function attributesIn(text: string): Map<string, string> {
  const value = (parts: string[]) => parts.find((part) => part !== undefined) ?? "";
  return new Map(Array.from(text.matchAll(ATTRIBUTE), ([, name, ...parts]) => [name.toLowerCase(), value(parts)]));
}

function tag(state: StateInline, isAsking: boolean): boolean {
  const match = matchHere(TAG, state);
  if (!match) return false;
  const [whole, slash, written, rest] = match;
  const [name, attributes] = [written.toLowerCase(), attributesIn(rest)];
  const isPaired = () =>
    slash ? state.src.lastIndexOf(`<${written}`, state.pos) >= 0 : state.src.includes(`</${written}>`, state.pos);
  const html = (content: string) => isAsking || (state.push("html_inline", "", 0).content = content);
  if (name === "a" && !slash) return anchorTag(state, whole.length, attributes, isAsking);
  if (name === "br" || name === "hr") html(`<${name}>`);
  else if (STYLES.includes(name) && isPaired()) html(`<${slash}${name}>`);
  else if ((name === "summary" || name === "dt") && isPaired()) html(`<${slash}b>`);
  else if (WRAPPERS.includes(name) && (slash || attributes.size > 0 || isPaired())) html("");
  else if (name === "img" && attributes.has("src") && [...attributes.keys()].every((it) => OF_PICTURES.includes(it))) {
    if (!isAsking) {
      const picture = state.push("image", "img", 0);
      picture.content = attributes.get("alt") ?? "";
      for (const name of ["src", "width"]) picture.attrSet(name, attributes.get(name) ?? "");
    }
  } else return false;
  state.pos += whole.length;
  return true;
}

/** A link, or the name of a place. */
function anchorTag(state: StateInline, length: number, attributes: Map<string, string>, isAsking: boolean): boolean {
  const { posMax, md } = state;
  const [href, place] = [attributes.get("href"), attributes.get("name") ?? attributes.get("id")];
  const end = state.src.indexOf("</a>", state.pos + length);
  if (end < 0 || end >= posMax || (href !== undefined && !md.validateLink(href))) return false;
  if (!isAsking) {
    if (place) state.push("html_inline", "", 0).content = `<span data-anchor="${md.utils.escapeHtml(place)}"></span>`;
    if (href !== undefined) state.push("link_open", "a", 1).attrSet("href", href);
    Object.assign(state, { pos: state.pos + length, posMax: end, linkLevel: state.linkLevel + 1 });
    md.inline.tokenize(state);
    state.linkLevel--;
    if (href !== undefined) state.push("link_close", "a", -1);
  }
  Object.assign(state, { pos: end + "</a>".length, posMax });
  return true;
}

function braces(state: StateInline, isAsking: boolean): boolean {
  const before = state.tokens.at(-1);
  const match =
    !isAsking && !state.pending && /^(image|link_close)$/.test(before?.type ?? "") && matchHere(BRACES, state);
  if (!match) return false;
  const width = attributesIn(match[0]).get("width");
  if (width && before!.type === "image") before!.attrSet("width", width);
  state.pos += match[0].length;
  return true;
}

function icon(state: StateInline): boolean {
  const match = matchHere(ICON, state);
  state.pos += match?.[0].length ?? 0;
  return !!match;
}
