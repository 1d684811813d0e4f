# A laptop that had refused a shipmate's preview took nothing from it for up to an hour, though the base had come

- Class: hang
- State: partly mended
- Found by: the fuzzer
- Cases: none
- Test: `a_shipmate_whose_base_does_not_fit_is_asked_again_every_minute` in `crates/protocol/src/peer/tests/replica.rs`. `known_issue_another_site_whose_base_did_not_fit_is_asked_for_nothing_for_long` in `crates/protocol/src/peer/tests/replica.rs` is expected to fail

**How it showed.** As `APART` in voyage 771205009. A laptop's parent had caught up with the fleet, and the laptop did not subscribe to it.

**Cause.** It had refused that parent's preview 14 times during an outage, and the pause before a subscription doubles with each refusal, up to 68 minutes.

**Fix.** Within a site the pause stops at 32 s.

**Cost.** A preview that does not fit may cross the site's network twice a minute.

**Independent reading.** By reading only, with nothing found. Between sites the pause can still be 68 minutes, for as long as one link lasts.

**Reopened.** During that pause between sites, saved edits wait though there is contact, against S2. It has not been seen in a run.
