# An import that was refused took effect later, and undid a colleague's work

- Class: lost
- State: mended
- Found by: an independent tester of the clients, on real peers
- Cases: `refused_import_takes_effect_later`
- Test: `a_refused_import_that_its_user_has_taken_back_undoes_nobodys_work` and `nor_when_the_next_import_is_on_another_peer` in `crates/daemon/tests/processes/files.rs`

**How it showed.** An import that deleted lines was refused for a nearly full disk. Its user put the file back, and a colleague corrected those lines.
The next import, of a file that equalled its base, brought the old lines back with no warning.

**Cause.** An edit that may have been saved is kept, and the next import sent it again whatever the file said by then. It then typed the file's text over the result.

**Fix.** The edit is sent again only if the file is as it was, or has only grown, and never if it came from `--replace`. Otherwise the peer is only asked:
it gets the same id with a patch that fits no text, and so answers with the receipt or refuses. Where there is no receipt to go by (another peer, or after a day),
the file [is refused](unanswered-import-is-guessed-at.md).

**Cost.** To ask does not use up the id. If a killed import's request is still on its way into the peer when the next import asks, and the file was changed in
that instant by more than an addition at its end, both could be saved. That is [mended](killed-imports-request-arrived-late.md). A file that has only grown is sent again for that reason.

**Independent reading.** The case holds on real peers, and so does a saved edit that is taken back on the same peer, also after a kill.
Where there is no receipt, [the guess can be wrong either way](unanswered-import-is-guessed-at.md). One way is new with this fix, and is milder than the old bug.
