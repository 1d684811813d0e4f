# A preview that was refused again and again stopped the sender's edits to other documents

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_refused_preview_holds_up_no_other_document` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `APART`. A returned laptop had previews of two documents, and the whole of a third. With no council in reach it met a removed crew of another site, which refused
[the previews](shipmates-write-apart-on-a-preview.md). Its stranded edits to the third document had not reached that crew four minutes later, though nobody there had a preview of it.
Nothing is lost: with `APART` excused, the voyage runs to its end and passes.

**Cause.** Two things together.

- The refusal did not hold. A peer that refuses a preview asks for the whole base, and a sender that has none usually leaves it at that. This one was starved of its cut, so it sent a remnant. Its base was older
  than the receiver's, so `owes_whole` then took the request as met, and the same preview went again, in answer to each subscription.
- A refusal ends the subscription for all documents (`Intake::refuse_base`). Each old copy of the third document came behind the preview, or in the pause, and was dropped. Between sites that pause doubles up to 68 minutes.

**Fix.** A neighbour that has asked for a whole base is sent no preview of that document, whether or not a remnant has gone, or the sender's own base is damaged (`owes_whole`). So the preview is refused once.
The script needs a receiver at another site that holds a later checkpoint than the sender's base, and a sender that is starved. Voyage 3975837892, which first showed it, passes.

**Cost.** A neighbour whose copy is damaged asks in the same way. It no longer gets such a sender's preview, or the changes that follow it, and waits for a base as it does beside any other sender.
The two still [write apart](shipmates-write-apart-on-a-preview.md) in the previewed document itself.

**Independent reading.** Reading found no fault. At 2eaeb763, 300 fresh voyages from 145132051 pass, and three cases of returns hold on real peers. This history itself was not tried on real peers.
