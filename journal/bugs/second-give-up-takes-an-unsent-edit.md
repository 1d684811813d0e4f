# An unsent edit to a new text is given up, if its peer loses its ledger and fetches the old text

- Class: lost
- State: mended
- Found by: the test of [the fix that causes it](old-text-is-fetched-after-a-give-up.md)
- Cases: none
- Test: `an_unsent_edit_to_the_new_text_outlasts_the_old_text_that_was_fetched` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A ship reads of a give-up, is cut off, and types in the new text. Damage takes its ledger, and it joins again from a mate that has not read of the give-up. Back in contact, the edit is in no text.
The loss is reported, with the text.

**Cause.** The ship has mixed the mate's old text with its new one, and must give the document up again. Nothing in a change says which of the two it was made on.

**Tried.** Without the second give-up the edit is delivered, but the ship differs from the fleet for good and nothing says so, which is worse.
To refuse the mate's base was not built: the ship would stay `joining`, and take no edit to any document, until it met a newer ledger.

**Seen again.** Fuzz seed 701946 at d614c6e3 is this history. A peer wrote to the new text, lost its ledger, and took an older one and the old text from a neighbour.
On reading the give-up again it reported its edit as `refused`, which only a retired or revoked author's may be.

**Fix.** The new text is [another document](../giving-up.md), with an identity of its own. The ship fetches the old one beside it, and closes only that again.
