# Handbooks' Markdown

A real MkDocs manual had 58 warning boxes, which the preview showed as grey code. An Obsidian vault had about 2,100 `[[links]]`, shown as text.
Arabic steps read from the left, so "shut V2, then start P1" had the pump first.

## Which plugins

The preview is a tree of blocks, each of which knows its offset in the text: checkboxes, conflict marks and scrolling rely on that.
So a plugin must make tokens that have a `map` and come in the text's order. One that renders its own HTML cannot be used.

| Need | Candidate | Outcome |
|---|---|---|
| Footnotes | `markdown-it-footnote` 4.2 | Used, without its last pass. That moves notes to the end, and drops any that nothing refers to. |
| `==mark==` | `markdown-it-mark` 4 | Used. |
| `> [!NOTE]` | `@mdit/plugin-alert` | Takes no title and only listed kinds, so Obsidian's fail. Its builds for markdown-it 15 need Node.js 22, and we build on 20. |
| The same | `markdown-it-obsidian-callouts` 0.3.4 | For markdown-it 14. It renders titles and `ad-` blocks to HTML by itself, past our check of links. |
| `!!! danger` | `markdown-it-admon` 1.0.1 | Knows neither `???` nor `===`, keeps a title's quotes, and ends a box at two empty lines, which turns the rest into code. |
| `[[links]]` | `markdown-it-wikilinks` 1.4 | Depends on a git address, so it cannot be installed from the registry. |

Boxes and `[[links]]` are therefore rules of our own, about 110 lines together. Front matter needed only to allow a comment, and no YAML parser.

## Choices

- **No box folds.** A folded warning is missed by a reader, by the browser's search and on paper. Folded blocks would also have no height, and the preview finds its top line by a binary search of heights.
- **Links are resolved while rendering**, against the list of names. Resolving at the click would have needed a route that redirects, and could not draw embedded pictures.
  A `[[name]]` takes the nearest match, as Obsidian does. A Markdown link never finds a *page* by its name alone: one ship's `checklist.md` would stand in for another's that has yet to arrive.
- **HTML stays off.** A few tags are matched and written anew without their attributes, so no sanitizer is needed. A style tag counts only with its partner, since manuals write `<name>` and `<i>` as placeholders.
- **Tabbed rows are a table in the preview**, and a paste is not rewritten. Rewriting would spoil a `.tsv` document, and miss rows that come by `import`.
- **Direction is by the majority of words**, or the first. `dir="auto"` looks at the first letter alone, and turns round a step that begins with "V2" or "[x]". Quoted passages elsewhere on the page do use the browser's rule.
- **Formulas stay as their source.** `@vscode/markdown-it-katex` 1.1 lets a space follow the opening sign, so it would set "5 $ or 6 $" and two shell prompts as formulas. A vault of lecture notes had 3,446 of them; neither manual had one.
