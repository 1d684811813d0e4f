# When a real run ends in mid-catch-up, the checker calls the lagging peers' texts wrong

- Class: wrong
- State: partly mended
- Found by: `scenarios/starved-return.toml`, in both runs that did not come to rest, of which one had the protocol of 29b24160
- Cases: none
- Test: `a_peer_that_is_still_catching_up_fails_the_run_but_has_no_wrong_text` in `rigs/lab/tests/hosts.rs`

**How it showed.** Beside the failures to settle, as "holds the insert, but not its anchor", and as texts with another hash than the replica's. Only peers that were still behind had them. Two such peers often showed the very same text, where the checker expected two different ones.

**Cause.** The lab builds the right text from `GET /v1/holdings`, which leaves out the ids of a base that is ahead of the peer's checkpoint. It asked for a document's own ids only beside a preview, and only for sixteen documents.

**Fix.** It also asks any peer that does not hold the newest checkpoint, and goes on until it has 200,000 spans. The test's scenario gave three wrong texts before, and none in two runs after.

**What is left.** In a fleet with hundreds of streams and thousands of documents, those beyond that limit are still held against the peer's holdings. Such a run has usually failed already, for being behind.

**At dc5297b0** `flood-quick.toml` showed both forms when it was given three minutes to settle. One run of `starved-return.toml` with one minute showed neither, though it did not come to rest.
A second flood, at e63e2eff and so before the fix, had no missing anchor. That is too unsure for a case. One with the fix was stopped after four minutes of its last look, on a crowded machine.
