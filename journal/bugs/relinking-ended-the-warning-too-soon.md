# After two files crossed under one name, a shipmate's link showed the other site's picture, with no warning

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `two_files_stay_rivals_while_a_link_may_lead_to_the_wrong_one`

**How it showed.** The author of the earlier file changed its own link in that folder. Its shipmate's link, and its own from another folder, now showed the other picture, and nothing named the two files.

**Cause.** Any one changed link settled the rivals. Only the file's top-level folder was searched.

**Fix.** The author searches all its documents, in one pass for all such files. It settles the rivals only if every link that is left was written by the other file's author, or at that one's site.
It also waits while either author has a file that is about to follow a rename. That race was seen once, and has no test.

A second test found that a wiki link with a nearer namesake in the trash was neither changed nor in doubt. It is now in doubt.

**Cost.** Each such pass reads every document.

**Limit.** Other people's links are not changed, and a link in a document that the author lacks is not seen.
