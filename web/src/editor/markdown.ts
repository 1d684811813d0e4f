import { defineLanguageFacet, HighlightStyle, Language, syntaxHighlighting } from "@codemirror/language";
import { tags } from "@lezer/highlight";
import { GFM, parser } from "@lezer/markdown";

export const markdown = [
  new Language(defineLanguageFacet(), parser.configure(GFM)),
  syntaxHighlighting(
    HighlightStyle.define([
      { tag: tags.heading1, class: "md-title" },
      { tag: tags.heading, class: "md-heading" },
      { tag: tags.strong, class: "md-strong" },
      { tag: tags.emphasis, class: "md-emphasis" },
      { tag: tags.monospace, class: "md-code" },
      { tag: [tags.link, tags.url], class: "md-link" },
      { tag: tags.quote, class: "md-quote" },
      { tag: tags.processingInstruction, class: "md-mark" },
    ]),
  ),
];
