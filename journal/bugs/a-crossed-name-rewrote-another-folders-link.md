# Two files under one name made a peer rewrite a link to a third

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_wiki_link_means_only_the_nearest_file_of_its_name`

**How it showed.** Two sites each added `ice/2027/photo.png` while apart. One then changed `![[photo.png]]` in last year's log, which stood beside its own picture, to show the new one.

**Cause.** A wiki link was compared by its last part alone, in every document of the top-level folder.

**Fix.** It is changed only if all that it spells fits the path, and no other file of that name, listed or in the trash, lies as near to the document. That is how the page follows it.

**Cost.** A link that is as near to two files stays as it is, and the rival is left to a person.
