// Markdown to HTML, for text that anyone in the fleet may have written. HTML in the text is shown as text, links lead
// only to web and mail addresses, and nothing is ever fetched: an image is a link to it.

import MarkdownIt from "markdown-it";

const renderer = new MarkdownIt({ html: false, linkify: true, breaks: true }).disable("image");

renderer.validateLink = (url) => /^(https?|mailto):/i.test(url);

renderer.renderer.rules.link_open = (tokens, index, options, _env, self) => {
  tokens[index].attrSet("target", "_blank");
  tokens[index].attrSet("rel", "noopener noreferrer");
  return self.renderToken(tokens, index, options);
};

export function renderMarkdown(text: string): string {
  return renderer.render(text);
}
