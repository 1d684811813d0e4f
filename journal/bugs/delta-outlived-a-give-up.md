# A delta that was coded before a give-up brought the old text back, and an edit to that was lost

- Class: lost
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_delta_that_was_coded_before_a_give_up_does_not_bring_the_old_text_back` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A ship was shut while a large document was being coded for it. After the give-up it was sent that delta, and showed the old text.
What its user typed there was in no text and no report.

**Cause.** The encoder kept deltas and images by document and checkpoint, and a give-up changes neither.

**Fix.** Reading of a give-up drops all that was made of that document.

**Cost.** None.

**Independent reading.** The change was read, and no fault was found in it. Nothing further was tried.
