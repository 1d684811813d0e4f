# `import` changed a form that had got another name, with no warning

- Class: wrong
- State: partly mended
- Found by: an independent tester of the page and of import's merge
- Cases: `import_fills_in_a_form_whose_name_has_grown`
- Test: `so_is_a_change_to_the_only_form`, `known_issue_the_only_form_is_not_named_if_just_its_number_has_changed` in `crates/daemon/src/cli/files/merge/tests/mod.rs`

**How it showed.** A colleague made "## Crane" of "## Boat", and the file made "fuel: LEAK" of "fuel: ok" below it. The leak became the crane's, unnamed.

**Cause.** A line passed for a form's only if another section had one like it.

**Fix.** A change is also named if its `#` heading has lost a word that is not a number. The text is as before: nothing tells a new name from a new form.

**Cost.** Of 21,724 of the tester's random merges, which often change headings, 875 more have a warning, and none has another text.
The only form of a document is still not named if just a number in its heading has changed, since that is how [the date of a list](import-doubled-a-job-in-a-plain-list.md) changes.

**Independent test.** On a real peer, Boat to Crane and "Tank A" to "Tank B" are named. As before, a heading that only gains a word, as in "Spare Boat", or has no `#`, is not: `import_fills_in_a_form_whose_name_has_grown`.
