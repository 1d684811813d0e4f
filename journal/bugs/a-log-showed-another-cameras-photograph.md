# A document shows another document's photograph, and settling two versions of a file breaks its links

- Class: wrong
- State: mended
- Found by: independent tests of the page, of the core and with ordinary photographs
- Cases: `two_cameras_put_the_wrong_photo_in_a_document`, `deleted_rival_comes_back`
- Test: `two_cameras_that_use_one_name_keep_their_own_links`, `a_rival_takes_the_path_that_the_other_leaves`, `a_deleted_rival_stays_deleted_when_the_other_is_renamed_meanwhile`, `two versions of a file need attention, and the one that is kept has the name`

**How it shows.** Two sites attach `image.jpg` to two logs while apart, and both logs show the later one. Deleting the version with the plain name leaves the other under its odd one. A rival that is deleted comes back if a ship renames the other file.

**Cause.** A link is only a path. A rival was written anew under its odd name whenever the other file left.

**Fix.** [The loser's author points its own links at its file](../links-to-rival-attachments.md). A rival that is left takes the path when the other goes. The warning names the files, and Needs attention lists them.

**What is left.** The link is wrong until that author has heard of the other file. A link that somebody else wrote to the loser is not changed.
