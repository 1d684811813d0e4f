# Putting text back dropped all that a revoked laptop had ever written

- Class: lost
- State: mended
- Found by: an independent test of the record
- Cases: none
- Test: `what_a_revoked_author_wrote_in_good_standing_comes_back_once`

**How it showed.** "Do not open the bypass" came back as "Do open the bypass", since the author of "not" had been revoked later.

**Cause.** The council refuses any claim in a revoked author's name, so the holder left those characters out.

**Fix.** It claims those that a cut has in its own name. Every holder reads a claim in both forms, so text goes back once whenever the revocation comes.

**Cost.** None. What a thief wrote into a checkpoint comes back too, as it would have stayed.
