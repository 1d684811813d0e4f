# `import` does not name a change if a heading further up has been reworded

- Class: wrong
- State: open
- Found by: an independent tester of the page's last fixes
- Cases: `import_fills_in_a_part_of_another_form`
- Test: `import_fills_in_a_part_of_another_form` in `rigs/cases/sections.py`

**How it showed.** A colleague made "# Crane" of "# Boat", and the file made "fuel: LEAK" of "fuel: ok" under "## Engine" below it. Nothing was named.
Nor is it if the form's name is a field, as in "name: Boat", or has no `#` and an empty or a ruled line below it, or if the changed line is just a figure under an item.

**Cause.** `under_new_names` looks only at the nearest heading. It is older than [that warning](import-filled-in-another-form.md).

**Fix.** None was tried, for lack of time. To look at every heading above would name all changes to a document whose title was corrected.
