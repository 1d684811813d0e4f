# A laptop that had refused a shipmate's preview took nothing from it for up to an hour, though the base had come

- Class: hang
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_shipmate_whose_base_does_not_fit_is_asked_again_every_minute` in `crates/protocol/src/peer/tests/replica.rs`, and `a_base_that_does_not_fit_holds_up_no_other_document_from_another_site` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** As `APART` in voyage 771205009. A laptop's parent had caught up with the fleet, and the laptop did not subscribe to it.

**Cause.** It had refused that parent's preview 14 times during an outage, and the pause before a subscription doubles with each refusal, up to 68 minutes.

**Fix.** Within a site the pause stops at 32 s.

**Cost.** A preview that does not fit may cross the site's network twice a minute.

**Between sites** the pause could still be 68 minutes, and held up every document. Now the long pause is the document's own (`replication/refusals.rs`). Subscriptions name it, its sender keeps it owed, and all else goes on after 32 s at most.
Such a link does not count as idle or stuck, so nothing is confirmed or written off for it.

**Cost.** One more subscription at the end of each pause. With over eight documents paused, the whole link pauses as before, since to try each of thousands in turn would fill it.
