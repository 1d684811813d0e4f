# A retry that crossed a give-up took effect again, in the new text

- Class: wrong
- State: mended
- Found by: the story `give_up`, seed 584361707 (promise A1)
- Cases: none
- Test: `a_retry_that_crosses_a_give_up_does_not_take_effect_again` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A retry was saved under new ids. On real peers, a sound hut's retry of a delete of four characters turned the new text "NOT safe." into "safe.".

**Cause.** A give-up dropped the document's receipts, on purpose, and also so that no audit would blame the disk for those edits.

**Fix.** The receipts stay, and the peer notes which edits were given up, so that no audit or write-off names them. A retry gets its first answer, as if that had come before the give-up, and what can be read of the text is in the `given-up` loss.
An edit that was named as lost before still takes effect at its retry. The fuzzer now sends retries across a give-up.

**Cost.** The disk's format: one more list of ids among the losses. Stubs still go at a give-up, so a peer that has also lost its receipts saves the retry anew, and says that it may have been saved before.

**Independent reading.** On real peers, a removed hut's undelivered append was sent again after a give-up, before and after a kill. It got its first answer both times, the new text was untouched, and the edit was `refused` and in the `given-up` loss. Nothing was found.
