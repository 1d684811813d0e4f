# A preview that is refused again and again stops the sender's edits to other documents

- Class: promise
- State: open
- Found by: the fuzzer
- Cases: none
- Test: `known_issue_a_refused_preview_stops_other_documents` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** As `APART`. A returned laptop had previews of two documents, and the whole of a third. With no council in reach it met a removed crew of another site, which refused
[the previews](shipmates-write-apart-on-a-preview.md). Its stranded edits to the third document had not reached that crew four minutes later, though nobody there had a preview of it.
Nothing is lost: with `APART` excused, the voyage runs to its end and passes.

**Cause.** Two things together.

- The refusal does not hold. A peer that refuses a preview asks for the whole base, and a sender that has none usually leaves it at that. This one was starved of its cut, so it sent a remnant. Its base was older
  than the receiver's, so `owes_whole` then took the request as met, and the same preview went again, in answer to each subscription.
- A refusal ends the subscription for all documents (`Intake::refuse_base`). Each old copy of the third document came behind the preview, or in the pause, and was dropped. Between sites that pause doubles up to 68 minutes.

**Tried.** No fix, for lack of time. A neighbour that has asked for a whole base should be sent no preview of that document.

One script did not show it. Both peers held the same checkpoint, so the preview was refused once, and an edit to another document passed within a second.
A script needs a receiver that holds a later checkpoint than the sender's base, and a sender that is starved.
