# A second `restore --all` made a thief's emptied document twice

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `second_restore_all_makes_a_document_twice`
- Test: `going_back_twice_makes_a_thiefs_emptied_document_once`

**How it showed.** Once the copy had been renamed, the next run made another. If it had been edited, every run failed.

**Cause.** The copy was known only by its name and its equal text.

**Fix.** A table of the fleet has a hash of the emptied document and the text that was given to its copy. Going back to another text still makes another copy.
