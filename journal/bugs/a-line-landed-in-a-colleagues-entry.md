# A line that is added under the last entry can land in a colleague's new one

- Class: wrong
- State: partly mended
- Found by: an independent trial of the page
- Cases: none
- Test: `a line that %s types under an old entry stays in that entry`, `known_issue_an_appended_line_can_land_under_a_colleagues_new_heading`

**How it showed.** Apart, ada typed a line under the last entry, and bo began an entry with F2. Her line then read as part of his.

**Cause.** Both are anchored at the last line break, and either may come first.

**Fix.** The page puts such a line in front of that break, if the last entry is the user's own, or its heading is over half an hour old.

**Left.** A line under a colleague's fresh entry, and any that a program appends. In front of the break, the next key of whoever is typing that entry would run into it.

| Other ways | Why not |
|---|---|
| Mark it | A logger's lines would conflict with every entry that people add apart. |
| Give headings a lower key, so that they always come last | A stream's keys must rise, so a ship that has typed much cannot go low enough. |
| Close each entry with two breaks, and put lines between them | It would mend the page, but every log would end with a blank line, and appends would no longer go at the end. Not built. |
