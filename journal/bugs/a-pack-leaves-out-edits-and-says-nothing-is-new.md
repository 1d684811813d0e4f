# A pack leaves out a folder's edits, and says that there is no new text

- Class: promise
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_pack_leaves_out_edits_and_says_that_nothing_is_new`
- Test: `a_pack_serves_a_laptop_with_every_folder_that_slept_while_its_shipmate_packed`, `a_pack_names_the_folders_that_the_site_has_not_asked_for`

**How it shows.** At the base, ada holds everything and bo only `a`. While ada is shut, bo packs for the camp. The camp unpacks that, writes in `b`, and packs.
It is told "There is no new text", and `left_out` is 0. ada unpacks it and gets nothing. The edit crosses one exchange later, after a pack that speaks for ada. If ada runs while bo packs, it crosses at once.
If bo is its site's only laptop, the camp's first pack has the edit, and every later one leaves it out in the same words. `status` at the camp does say that its edits have not left.

**Cause.** A pack goes by the folders of the other site's last word. [The design](../the-sites-post.md) accepts that such a word is one laptop's, but promises that what cannot cross is named.
The summary names only what the packer itself does not hold. B3 says that each pack has all that the site has not acknowledged.

**Fix.** If the roster shows a member there that holds every folder, the pack also has the other folders' news, from that member's acknowledged checkpoint on. No claim of a checkpoint rests on those documents.
The roster does not say which folders a partial laptop has. So at a site with only such laptops, the summary names the folders whose news stays behind.

**Cost.** While the full laptop sleeps, each pack repeats what it has not acknowledged, and its shipmate keeps those parcels as waiting.
