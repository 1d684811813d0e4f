// A footnote stays where it was written. The plugin would move it to the end, and drop one that nothing refers to.

import type { MarkdownIt, StateCore, Token } from "markdown-it";
import footnote from "markdown-it-footnote";

export function footnotes(parser: MarkdownIt): void {
  parser.use(footnote).disable(["footnote_inline", "footnote_tail"]);
  parser.core.ruler.after("inline", "footnotes", linkFootnotes);
}

function linkFootnotes({ tokens, Token }: StateCore): void {
  const numbers = new Map<unknown, number>();
  const link = ({ meta }: Token) => {
    const number = Number(meta!.id) + 1;
    numbers.set(meta!.label, number);
    const opening = new Token("link_open", "a", 1);
    opening.attrSet("href", `#fn-${number}`);
    opening.attrSet("class", "footnote-mark");
    const text = Object.assign(new Token("text", "", 0), { content: `[${number}]` });
    return [opening, text, new Token("link_close", "a", -1)];
  };
  for (const token of tokens)
    token.children &&= token.children.flatMap((child) => (child.type === "footnote_ref" ? link(child) : child));
  let line = 0;
  tokens.forEach((token, index) => {
    line = token.map?.[0] ?? line;
    if (token.type !== "footnote_reference_open") return;
    const number = numbers.get(token.meta!.label);
    Object.assign(token, { tag: "div", map: tokens[index + 1].map ?? [line, line] });
    token.attrSet("class", "footnote");
    token.attrSet("data-label", `[${number ?? token.meta!.label}]`);
    if (number) token.attrSet("data-anchor", `fn-${number}`);
  });
}
