# `import` changed a form that had got another name, with no warning

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `import_fills_in_a_form_whose_name_has_grown`
- Test: `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague made "## Crane" of "## Boat", and the file made "fuel: LEAK" of "fuel: ok" below it. The leak became the crane's, unnamed.

**Cause.** A line passed for a form's only if another section had one like it.

**Fix.** A change is also named if its `#` heading has lost a word that is not a number. The text is as before: nothing tells a new name from a new form.

**Cost.** Of 21,724 of the tester's random merges, which often change headings, 875 more have a warning, and none has another text.

**Independent test.** On a real peer, Boat to Crane and "Tank A" to "Tank B" are named. A heading that only gained a word, as in "Spare Boat", or had no `#`, was not: `import_fills_in_a_form_whose_name_has_grown`.

**Since then** an added or changed line is named if the other side has changed any word of its heading. For a field, such as "fuel: ok", a number counts too, and so does the first line of its paragraph.
Above other lines they do not, since that is how [the date of a list](import-doubled-a-job-in-a-plain-list.md) changes, or its first entry. To name those too would fail `a_list_merges_though_its_title_or_its_first_job_is_new`, whose texts have the very same shape.

**Independent reading.** On a real peer, a reworded heading is named also with CRLF and in Chinese, and 1,489 random merges ran with no error. [One further up was not](import-heeds-only-the-nearest-heading.md), which is mended.

**Now.** [Import by lines](../import-by-lines.md) makes a conflict of any change right below a line that a colleague has changed, if only by a number. It looks no further up: see docs/limits.md.
