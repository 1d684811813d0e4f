# Some marks of handbooks stay as their source

- Class: promise
- State: open
- Found by: an independent reading of the ExpressLRS handbook and of a student's Obsidian vault, in Chromium
- Cases: none
- Test: `known issue: the mark in %j is drawn` in `web/src/editor/render.test.ts`, for the first three rows

| Written | Shown |
|---|---|
| `class: "[[Networks]]"` in front matter, as most of that vault's pages have it | As text. Obsidian makes a link. |
| `++enter++`, 67 times | As text. MkDocs draws a key. |
| `> [!abstract] Related` right above an empty `> -` | A heading with the mark in it, and no box. |
| A picture whose path has `//`, once | As text. A web server would find it. |

No word is hidden by any of them.
