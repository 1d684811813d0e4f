# Put back deleted a later warning, and was refused beside a changed word

- Class: lost
- State: mended
- Found by: an independent test of the page
- Test: `a put back keeps a warning that was written later in its place`, `a_put_back_takes_out_only_the_text_that_was_named`, `a_word_is_put_back_beside_a_neighbour_that_has_changed`

**How it showed.** Putting " today" back took out ". Crack at flag 7", which its deleter had typed later, and the page said "It is back". Putting "max " back was refused once "40" had become "25".

**Cause.** All that the deleter had typed there counted as a correction. A changed neighbour counted as part of the place.

**Fix.** Text in the place goes only if the request names it. See [the decision](../restoring-what-was-shown.md).
