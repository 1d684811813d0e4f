// Gives links, pictures and headings their addresses in the page.

import type Slugger from "github-slugger";
import type { StateCore, Token } from "markdown-it";
import { isPicture } from "../files/kinds";
import { splitName } from "../format";
import { fileLink, previewLink } from "../route";
import { WIKI } from "./handbook/wiki-links";
import { isOutside, type Links, type Target } from "./links";

/** MkDocs lets a heading choose its anchor, and Obsidian a paragraph. */
const HEADINGS_OWN = /\s*\{:?\s*#([\w.-]+)[^{}]*\}[\s#]*$/;
const PARAGRAPHS_OWN = /(?:^|\s)(\^[\w-]{4,})$|\n *\{:? *#([\w.-]+) *\}$/;

function targetOf(token: Token, attribute: string, links: Links): Target | string | undefined {
  const url = String(token.attrGet(attribute));
  return token.markup === WIKI ? links.ofName(url) : isOutside(url) ? url : links.ofPath(url);
}

function direct(link: Token, target: Target | string): Token {
  if (typeof target === "string") {
    link.attrSet("href", target);
    link.attrSet("target", "_blank");
    link.attrSet("rel", "noopener noreferrer");
    if (link.info === "auto") link.attrSet("class", "bare");
  } else {
    link.attrSet("href", (target.kind === "file" ? fileLink : previewLink)(target.name, target.anchor));
  }
  return link;
}

export function directLinks({ tokens, Token, md }: StateCore, links: Links): void {
  let depth = 0;
  function picture(token: Token): Token[] {
    const target = targetOf(token, "src", links);
    const [, alt, width = token.attrGet("width")] = /^(.*?)(?:\|(\d+)(?:x\d+)?)?$/s.exec(
      md.utils.unescapeAll(token.content),
    )!;
    if (typeof target === "object" && target.kind === "file" && isPicture(target.name)) {
      const data = Object.entries({ path: target.name, alt, width: /^\d+(?=(px)?$)/.exec(String(width))?.[0] ?? "" });
      const attributes = data.map(([name, value]) => ` data-${name}="${md.utils.escapeHtml(value)}"`).join("");
      const content = `<attached-picture${attributes}></attached-picture>`;
      return [Object.assign(new Token("html_inline", "", 0), { content })];
    }
    const name = typeof target === "object" ? splitName(target.name).file : String(token.attrGet("src"));
    const text = Object.assign(new Token("text", "", 0), { content: alt || name });
    if (depth > 0 || !target) return [text];
    return [direct(new Token("link_open", "a", 1), target), text, new Token("link_close", "a", -1)];
  }
  function directed(token: Token): Token | Token[] {
    if (token.tag === "a") depth += token.nesting;
    if (token.type === "image") return picture(token);
    if (token.type !== "link_open") return token;
    return direct(token, targetOf(token, "href", links) ?? links.ofName(""));
  }
  for (const token of tokens) token.children &&= token.children.flatMap(directed);
}

/** Before the inline pass. */
export function takeChosenAnchors({ tokens }: StateCore): void {
  tokens.forEach((token, index) => {
    const pattern = { heading_open: HEADINGS_OWN, paragraph_open: PARAGRAPHS_OWN }[token.type];
    const words = tokens[index + 1];
    const match = pattern?.exec(words.content.slice(-200));
    if (!match) return;
    words.content = words.content.slice(0, -match[0].length);
    // An item's lone paragraph gets no element.
    (tokens[index - 1]?.type === "list_item_open" ? tokens[index - 1] : token).attrSet(
      "data-anchor",
      match[1] ?? match[2],
    );
  });
}

/** An anchor is not an `id`, with which a heading could pass for a part of the page. */
export function addAnchors({ tokens, Token }: StateCore, name: string, slugger: Slugger): void {
  tokens.forEach((heading, index) => {
    if (heading.type !== "heading_open") return;
    const children = tokens[index + 1].children!;
    const words = children.map(({ type, content }) => (type === "html_inline" ? "" : content)).join("");
    const anchor = String(heading.attrGet("data-anchor") ?? slugger.slug(words));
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
