# Entries conflicted in a log with no last line break

- Class: wrong
- State: mended
- Found by: an independent trial of the page
- Cases: none
- Test: `entries that both add to a log with no last line break are no conflict`, `the_first_seeds_of_logs_pass`

**How it showed.** Apart, each side added two entries with F2 to an imported log. They were one conflict, and a choice put one's text under the other's name.

**Cause.** The first entry begins with the break that the last line lacked, and ends with its own. That shape counted as splitting a line. So the second entry made both an insertion into the log's last word.

**Fix.** It counts as whole lines if what follows it is an entry, or its author's own. Text that was typed to go on with the old last line is still marked. `fuzz --logs` plays each log also without its last break.
