# A pack leaves out a folder's edits, and says that there is no new text

- Class: promise
- State: open
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_pack_leaves_out_edits_and_says_that_nothing_is_new`
- Test: none

**How it shows.** At the base, ada holds everything and bo only `a`. While ada is shut, bo packs for the camp. The camp unpacks that, writes in `b`, and packs.
It is told "There is no new text", and `left_out` is 0. ada unpacks it and gets nothing. The edit crosses one exchange later, after a pack that speaks for ada. If ada runs while bo packs, it crosses at once.
If bo is its site's only laptop, the camp's first pack has the edit, and every later one leaves it out in the same words. `status` at the camp does say that its edits have not left.

**Cause,** inferred. A pack goes by the folders of the other site's last word. [The design](../the-sites-post.md) accepts that such a word is one laptop's, but promises that what cannot cross is named.
The summary names only what the packer itself does not hold. B3 says that each pack has all that the site has not acknowledged.
