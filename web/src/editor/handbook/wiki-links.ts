// Obsidian's "[[Pump#Daily round|the round]]" and "![[pump.jpg|300]]". They become links and pictures as Markdown's own
// do, with `WIKI` as their markup, since their targets are found by name and not by path.

import type { MarkdownIt, StateInline } from "markdown-it";

export const WIKI = "[[";

const LINK = /(!?)\[\[([^\s[\]|][^\n[\]|]*?)(?:\\?\|([^\n[\]]*))?\]\](?!\()/y;

export function wikiLinks(parser: MarkdownIt): void {
  parser.inline.ruler.before("link", "wiki-link", wikiLink);
}

function wikiLink(state: StateInline, isAsking: boolean): boolean {
  LINK.lastIndex = state.pos;
  const match = LINK.exec(state.src);
  if (!match || LINK.lastIndex > state.posMax) return false;
  state.pos = LINK.lastIndex;
  if (isAsking) return true;
  const [, isEmbedded, target, label] = match;
  const words = label || target.replace(/^#/, "").replaceAll("#", " › ");
  if (isEmbedded) {
    const picture = Object.assign(state.push("image", "img", 0), {
      markup: WIKI,
      content: label?.replace(/^\d+(x\d+)?$/, "|$&") ?? "",
    });
    picture.attrSet("src", target);
  } else {
    Object.assign(state.push("link_open", "a", 1), { markup: WIKI }).attrSet("href", target);
    state.push("text", "", 0).content = words;
    state.push("link_close", "a", -1);
  }
  return true;
}
