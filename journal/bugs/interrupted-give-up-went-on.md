# A `give-up` that was interrupted gave the document up later, held up the next, and could double its text

- Class: wrong
- State: mended
- Found by: an independent tester of the fix for late give-ups
- Cases: `giving_up.py interrupted_give_up_goes_on`, `interrupted_give_up_holds_up_the_next` and `interrupted_give_up_doubles_its_text`
- Test: `a_give_up_that_is_interrupted_while_it_finds_no_council_changes_nothing_and_holds_up_no_other` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** On real peers at 38578867, an operator pressed Ctrl-C while the voters were off. When they came back the document was given up, and a camp's good copy went into its `losses`.
Meanwhile a `give-up --wait 1s` took two minutes. After Ctrl-C in the second round trip, the peer put the text back beside a colleague's.

**Cause.** [The fix for late give-ups](late-give-up-doubles-its-text.md) ran all of the request in a task of its own, which outlived its client, and took the lock outside the wait.

**Fix.** The request itself waits for the council and the lock, so a client that leaves takes all of that with it. Only the appending of the text goes on alone, once it has begun.

**Cost.** A motion that has left the peer cannot be called back. If Ctrl-C comes in that round trip, the document [can be empty](late-give-up-leaves-it-empty.md) until the command is run again.

**Independent reading.** On real peers, four commands for the same two documents ran at once on two peers, and one was interrupted. After a second run each text stood once. `interrupted_give_up_doubles_its_text` held again.
