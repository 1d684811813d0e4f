# One member with a changed program could revoke the founder, or put a motion in an operator's name

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `removed_key_takes_over`, `member_forges_a_motion`
- Test: `no_forged_ledger_admits_or_appoints_anyone` and the others in `crates/protocol/src/ledger/tests/forgeries.rs`

**How it showed.** A removed key sent one ledger in which all others were revoked, and they were, for good. A member routed a motion under an operator's number, and the council
revoked a ship. A newcomer's host also saw the secret of its ticket, and could have used it first.

**Cause.** Nothing was signed. A reader checked only that the epochs follow from each other, and the leader believed the sender that a message named.

**Fix.** Every motion is signed with its sender's key, by `ring`, which the transport already uses. The signature covers the fleet, how far the sender had read, and the keys that it
expels. The leader and each voter ignore a batch with a false one. An epoch keeps the operator's motion as its warrant, and `ledger/succession.rs` checks it as a neighbour's update is read.
A ticket is now a pair of keys, and its uses are counted in the epochs. The council checks a ticket as a reader will, so one that was planted in its settings admits nobody.

**Cost.** About 70 bytes for each motion, 175 for each admission for ever, 95 for each open ticket, and 80 more in each packet by which a newcomer asks. An expulsion takes 80 and its reason once more.
A ledger of 600 peers that all joined by ticket has 160 KB where it had 57, and takes 70 ms to read for the first time. It is not checked again at a start. A first roster takes that much
longer on a thin link, and still begins again with each contact. No edit, row or checkpoint is signed. The fuzzer takes about a seventh longer, and draws no liar. Issuing a ticket again gives it no further uses. The formats of the disk and the wire change.

[What a liar can still do](ledger-is-not-signed.md).

**Runs**, at 9379d75d. The simulated and process tests pass, and 30 runs of the story `newcomer`. So do 1,500 fuzz seeds and 300 of backups, from 969514854. Of 300 voyages, 969515118 fails as `APART BESIDE A PREVIEW`, which is [an open bug](shipmates-write-apart-on-a-preview.md).
Two seeds had failed with an earlier form, and signing had no part in either: one was [the checker's fault](../changed-checks/signing.md), and the other [a known issue](concurrent-edits-change-sides.md).

**Independent attack**, at 31db95fe. Both cases hold, and break if signatures go unchecked. No way was found, by reading, to admit, appoint, retire or revoke without a warrant, but a revocation can be [undone on one peer](forged-ledger-dated-ahead.md).
On real peers, nobody honest was refused or named in a history with a shared ticket that outlived its retired issuer and a restoration, an expired one, a renaming, an emptied disk and a backup. Wrong clocks were only read for, and by `expired_ticket_comes_back`.
