# A line that has U+FFFE could not be replaced

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Cases: `edits.py text_with_fffe_cannot_be_replaced`
- Test: `a_text_may_have_any_character`

**How it showed.** A patch that corrected such a word got `base-too-old`, even with no base.

**Cause.** That character stood for deleted text in the comparison, and the test for deleted text counted it.

**Fix.** Whether a range has lost text is passed beside the text.
