# A revoked or retired laptop went on reading names, addresses and reasons

- Class: security
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `revoked_key_follows_the_roster`
- Test: `an_expelled_key_is_given_no_later_name_or_reason_however_little_it_has_read` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** A revoked laptop that stayed on learnt of every later join and removal.

**Cause.** The ledger was sent whole to all but strangers.

**Fix.** A revoked key that has read of its revocation is sent nothing. To any expelled key, whatever it claims to have read, the profiles
and reasons from after its expulsion are withheld.

**Cost.** None.

**Tried.** What is left are the ledger's numbers: later keys, the kinds and times of epochs, and cuts. The ledger travels as its present
state, so no peer has it as it was at the expulsion. A retired laptop also needs later cuts, claims and write-offs to report truly on its
edits. `known_issue_an_expelled_key_can_count_later_epochs` shows it.

**Independent reading.** Read `update_for`, and how a withheld line is checked and stored. Found nothing.
