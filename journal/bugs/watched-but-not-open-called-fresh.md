# A document that was watched but not open was called fresh while a paste was on its way

- Class: wrong
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `a_document_that_is_watched_but_not_open_is_not_fresh_while_a_paste_is_on_its_way` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** An independent reader found it in a simulated fleet, with a watch that has `open: false`.

**Cause.** A parent's warning says whether a *wanted* document is held up. The child took that to cover every watched one.

**Fix.** It goes by what it has asked its parent for.

**Cost.** None.

**Independent reading.** Only the change was read, with no finding.
