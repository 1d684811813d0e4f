# Checks that changed with the fixes for old disks and retries

An independent reader's verdicts.

- **0e5669e, `is_at_rest`.** With a peer away and under half of the voters unharmed, nobody had to be confirmed. That was wider than the new rule needs. Now a sound disk is not
  excused if any peer is confirmed, and 2,000 fresh seeds pass. It is still weaker than at 0d7b917, where a stale neighbour's word counted: that was the bug.
- **8a2dbbb and 5e10c77, `retry_forgotten`.** Stricter, since no retry at all followed a lost disk or damage. Three gaps remain. An edit that was never answered is not sent again
  after harm. Nor is one that would take effect twice, so only a scripted test sees `doubled`. And damage to any one peer's stubs excuses a missing stub on all,
  if the peer owns up. No id is used for two edits, which hid [a loss](../bugs/another-edit-passed-for-a-retry.md).
- **8a2dbbb, `MaybeSavedBefore`** passes wherever `BaseTooOld` did. To a client that is the same refusal with a warning. Only a scripted test checks that a sound peer gives none.
- **8a2dbbb, `a_lone_voter_gets_its_document_from_a_removed_ship…`** now waits until a read is answered. The first answer must still be the whole text, so it is as strict
  about that. It no longer demands an answer at once, which is [a recorded cost](../bugs/old-disk-passed-for-current.md).
- **8f14dd9** only keeps `give_up_retries` for the voyages. **91689d8:** the peer compiles with each planted patch. The planted bugs were not run.

A second reader found dff2326 stricter: it only takes an excuse away, from a sound disk while any peer is confirmed.

These have not had a reader yet.

- **`leaders`** takes the version of the newest claim for a change's last, and not the one that was issued last. In fuzz seed 255 a peer issued one under claim 81 after another had under claim 84, and typed after it. [Since read](reports.md): as strict.
- **`fleet.issues`** also has the re-issues of a poll that crashed after its commit had landed. Without them the judge refuted a follower's true `moved`.
- **`restore_council`** [brings back a copy that is away](../bugs/fuzzer-restores-an-absent-copy.md) if that is the peer that asks.
