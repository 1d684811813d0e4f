# Damage to a returning peer took a saved edit, and no loss named it

- Class: lost
- State: open
- Cases: none
- Test: `known_issue_damage_to_a_returning_peer_takes_an_edit_and_no_loss_names_it` in `rigs/lab/src/fuzz/storm/mod.rs`

**How it showed.** Fuzz seed 400370751: "peer-1 lost … in ice to damage, and reports no loss". The peer was rejoining and cut off, and saved edits in `ice` that were not stranded.
Then parts of its base, journal, stranded changes, receipts, previews and stubs became unreadable. Its next start ended in a power cut at its second write. Both starts found holes among the
stranded changes, the records and the stubs, but none in a journal. A saved delete is gone, and none of the peer's losses accounts for it.

**Cause.** Not found. One place to look: `load_changes`, in `crates/protocol/src/repair/startup.rs`, reports a hole in a journal only under `Credence::UpToAHole`. If the
document's preview is damaged too, it passes over what it cannot read of the journal, and reports nothing there. That was read, and is not confirmed.

**Tried.** No mend, for lack of time. Scripts that damaged the journal, stranded changes, receipts, base and stubs of a returning ship, with a crash at each of its first writes, kept every promise.
None of them damaged a preview. So the test replays the seed.
