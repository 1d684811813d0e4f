# `import` does not name a change if a heading further up has been reworded

- Class: wrong
- State: mended
- Found by: an independent tester of the page's last fixes
- Cases: `import_fills_in_a_part_of_another_form`
- Test: `a_change_under_a_heading_that_the_other_side_has_reworded_is_named` in `crates/daemon/src/files/merge/tests.rs`, and `import_fills_in_a_part_of_another_form` in `rigs/cases/sections.py`

**How it showed.** A colleague made "# Crane" of "# Boat", and the file made "fuel: LEAK" of "fuel: ok" under "## Engine" below it. Nothing was named.
Nor is it if the form's name is a field, as in "name: Boat", or has no `#` and an empty or a ruled line below it, or if the changed line is just a figure under an item.

**Cause.** `under_new_names` looked only at the nearest heading. It is older than [that warning](import-filled-in-another-form.md).

**Fix.** Every heading above counts. For a field, so do the first field of its paragraph and the nearest title with no `#`, also beyond an empty line. A figure belongs to the item of a list above it. No merged text changes.

**Cost.** More warnings: for all of the other side's changes to a document whose `#` title was reworded, and for a field if the other side has changed the first of its paragraph.

**Left.** A name that is not in the first field, or has another title with no `#` below it, is not seen: `known_issue_a_form_is_not_named_if_its_name_is_in_the_middle`. To count every field would name all work by two people on one form.
Nobody but its author has tried the fix.

**Independent reading.** Its case holds, and so does a form with CRLF and a heading in Chinese. In 606 merges on a real peer, most of them random, no text differed from before, and 221 had a warning where 207 had.
One line is no longer named: a field below an empty first line that the other side filled. A ruled title above another ruled title is not seen, as said above.

**Now.** [Import by lines](../import-by-lines.md) knows no headings, and has given up this warning on purpose. The text is as before, and as typing in the page would leave it. It is in docs/limits.md, and the case demands only that text.

**Reopened.** The fix was taken out, so the fault is back as first described. The expected failure under "Left" went with it. The case must demand a warning or a conflict again.

**Mended again.** `merge/context.rs` compares what a changed line stands under in the three texts: every Markdown heading above it, and for a field the title or first field of its form. If only the other side has changed that, `import` names the line.
No text changes, and it is no conflict, since a typo in a title would then make one of every change below.
