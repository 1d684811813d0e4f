# `import` took quadratic time on lines that repeat

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_of_repeating_lines`
- Test: `a_million_readings_that_repeat_are_all_found_again` in `crates/protocol/src/common.rs`

**How it showed.** A heading and a footnote on a million readings had not gone in after 120 s.

**Cause.** The diff library scans back over all earlier lines for each common one.

**Fix.** It is given at most 2,048 tokens at a time. Longer texts are first cut at passages that each side has once.

**Cost.** None.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
