# Leaving a document during an upload drops the link, and Replace and Restore leave links on the wrong file

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `a file gets its link though its document is left during the upload`, `Replace shrinks a photograph and asks before another kind of file, and Restore gives the name back`

**How it shows.** The file is added with no link and no word. Replace sends a photograph at full size, and puts a JPEG in a PDF's place unasked. The old file then comes back under another name.

**Cause.** The link was typed into an editor that had gone. Replace shared no code with adding, and Restore always went beside.

**Fix.** The link is appended to the document, or a notice says why not. Replace shrinks under a JPEG's name, and asks before another kind. Restore offers to send the newer file to the trash.
