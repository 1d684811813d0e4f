# Corrections of text that was typed just before an outage had false sides, or no mark

- Class: wrong
- State: mended
- Found by: an independent trial of the page; then `fuzz --crossings`, once it drew such text
- Cases: none
- Test: `an_author_who_is_cut_off_or_shut_down_at_its_last_key_disputes_no_correction_of_what_had_arrived` and the three after it, `two_corrections_of_what_was_just_typed_have_their_true_sides`, `corrections_of_different_lines_that_were_just_typed_raise_nothing`

**How it showed.** ada typed a document, and the link went before a checkpoint had it. ada made 45 read 48, and bo 55. "Use this" left "5548 psi" and took the mark away. Corrections of different lines were one conflict over all of the text.
The fuzzer also found two changes to one sentence, or two lines that were each typed anew, with no mark at all.

**Cause.** The pending seal of the typing went on growing with its author's corrections. They passed for more new text, and the colleague's for a crossing of all of it.

**Fix.** Once typed text has arrived at another site, [its seal ends](../a-last-check-of-each-choice.md#text-that-was-just-typed) when its author turns back, pauses or loses contact. A last check withholds any choice with a word that no one author had.

**If the link goes in mid-typing,** or the typist is on a ship and not its gateway, the author cannot know what others have seen. Its corrections then get seals of their own, beside [a guard](../guarding-new-text.md) of the typing.
