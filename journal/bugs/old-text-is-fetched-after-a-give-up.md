# A peer that had lost its ledger fetched a given-up text again, and kept it for good

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 3559104455 at 67d3942e. It fails at 14b8a757 too
- Cases: none
- Test: `old_text_that_a_peer_fetches_after_losing_its_ledger_is_given_up_again` and `old_text_that_a_peer_fetches_after_losing_its_ledger_gives_way_to_the_new` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A peer had heeded a give-up. Damage took its ledger, and it joined again from a neighbour that had not read of that. It showed the old text ever after, beside any new one, and differed from all others with no report.

**Cause.** It fetched the neighbour's base, but its metadata still said that [the give-up was done](given-up-twice.md). So it did nothing when it read of that again.

**Fix.** A base or preview that comes while the ledger is not back at the give-up takes that note away, so the document is given up again.

**Cost.** The user gets the report a second time. And [an unsent edit to the new text](second-give-up-takes-an-unsent-edit.md) goes into that report, where it used to be delivered.

**Independent reading.** Nothing new was found. On real peers, an earlier build kept the old text in two runs of two. With the fix all peers agree, also after a kill between the fetch and the second give-up, and a later restart gives nothing up.
Edits that the shore had, in a cut or not, stand once, and an unsent edit to another document arrives. The cost shows as described. A retry of the edit that it takes is saved anew, with a warning.
Nothing is given up again, and an unsent edit arrives, after a kill, with a copied folder, if the ledger comes from the shore, or if the mate's copy is damaged too. A backup from before the give-up heeds it once.
A laptop with a large new text stayed `joining` beside the mate until the shore was back, with or without the fix. Not tried: a preview, two give-ups of one document, and `restore-council`.
