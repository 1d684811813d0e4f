# A give-up that is agreed after the command has timed out leaves the document empty

- Class: wrong
- State: open
- Found by: a tester of the operator's tools
- Cases: none
- Test: `known_issue_a_give_up_that_outlasts_its_command_leaves_the_document_empty` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** By reading. The council empties the document, and it is the command that then appends the text that could be read. Every peer still has that text in `losses`.

**Tried.** A second run could append it. But a peer that has read of a give-up before the new text has come would then double it, and `import --replace` wants
no old text at all. So the command only says what may happen, and where the text is.
