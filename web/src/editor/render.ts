// Markdown to HTML, for text that anyone in the fleet may have written. HTML in the text is shown as text, links lead
// only to documents and to web and mail addresses, and nothing is ever fetched: an image is a link to it.

import Slugger from "github-slugger";
import MarkdownIt, { type StateCore, type Token } from "markdown-it";
import { previewLink } from "../route";
import { BOX } from "./checkboxes";
import { isOutside, linkWithin } from "./links";

/** `name` is the document's own, from which its links start. */
export function renderMarkdown(text: string, name = ""): string {
  const renderer = new MarkdownIt({ html: false, linkify: true, breaks: true }).disable("image");
  renderer.validateLink = (url) => isOutside(url) || linkWithin(url, name) !== undefined;
  renderer.core.ruler.before("inline", "checkboxes", (state) => addCheckboxes(state, text));
  renderer.core.ruler.push("links", (state) => directLinks(state, name));
  renderer.core.ruler.push("anchors", (state) => addAnchors(state, name));
  return renderer.render(text);
}

/** Each box knows its offset in `text`. The parser's own copy will not do for that, since it has lost every "\r". */
function addCheckboxes({ tokens, Token }: StateCore, text: string): void {
  const lineStarts = [0, ...Array.from(text.matchAll(/\r\n?|\n/g), (end) => end.index + end[0].length)];
  tokens.forEach((inline, index) => {
    const beginsItem = tokens[index - 1]?.type === "paragraph_open" && tokens[index - 2]?.type === "list_item_open";
    const match = beginsItem && BOX.exec(inline.content);
    if (!match) return;
    inline.content = inline.content.slice(match[0].length).trimStart();
    const box = new Token("checkbox", "input", 0);
    box.attrSet("type", "checkbox");
    box.attrSet("aria-label", inline.content || "Done");
    box.attrSet("data-offset", String(text.indexOf("[", lineStarts[inline.map![0]])));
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
function addAnchors({ tokens, Token }: StateCore, name: string): void {
  const slugger = new Slugger();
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
