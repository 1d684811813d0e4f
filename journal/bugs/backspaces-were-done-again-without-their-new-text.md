# After a write-off, backspaces were done again though the text typed in their place was lost

- Class: lost
- State: mended
- Found by: an independent reading of the journal
- Test: `nor_are_backspaces_whose_new_text_was_typed_after_them` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** A removed ship changes "wind 40 kn" to "wind 55 kn", key by key. A write-off takes all four edits, and the ship deletes "40" again, which leaves "wind  kn".

**Cause.** Only one change that both deleted and inserted counted as a replacement.

**Fix.** Deletes go together with their author's next insert in that document, and are done again only if that has outlasted the write-off.

**Cost.** The insert may be an unrelated one. If that is lost, the deleted text stays, and is reported as back.
