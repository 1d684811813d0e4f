# A give-up that is agreed after the command has timed out leaves the document empty

- Class: wrong
- State: partly mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_give_up_that_is_agreed_after_its_command_has_ended_keeps_the_text` in `crates/daemon/tests/processes/losses.rs`, and `known_issue_a_give_up_that_outlasts_its_process_leaves_the_document_empty` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** On real peers, the command timed out or was interrupted, the council then agreed, and the document was empty everywhere. Every peer still had the text in `losses`.

**Cause.** It was the command that appended the text that could be read.

**Fix.** The peer does that (`http/give_up.rs`). If its client has gone, it waits for the answer to an empty motion, after which the give-up's fate is known. If it was agreed, the peer catches up,
and appends the text unless somebody has written in the document, who may have put it back by hand.

**Cost.** A `keep` parameter. Give-ups on one peer take turns, and `status` shows a waiting request until the council has answered.

**Tried.** A peer that is restarted before it hears has forgotten the request. A second run of the command could append the text, but cannot tell an empty document that was meant, as by `import --replace`,
and a wish that is kept on disk would be acted on again by every backup of it. The command says what may happen, and where the text is.

**Independent reading.** On real peers, three more `give-up` commands behind one that had timed out were refused, and the text stood once. A peer with such a request waiting stopped at once when told to.
A small `import --replace` just after the agreement, and a large one four seconds later, left exactly the file. But [the text can stand twice](late-give-up-doubles-its-text.md) beside an edit that is still on its way.
