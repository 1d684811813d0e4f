# Emptying a document by name took an edit that came after the operator had looked

- Class: lost
- State: mended
- Found by: a reader of the code
- Test: `emptying_by_name_is_refused_for_an_edit_that_came_after_the_list` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** The list calls `log` unedited. A ship's edit arrives. `trash empty log --yes` then deletes it for good.

**Cause.** Naming a document counted as consent to all its edits, seen or not.

**Fix.** The list gives each document's `contents`, a hash of its ids, and an edited document goes only if the request has that. The page sends it.
A command or a script that sends none gets what the peer last listed for its kind of viewer. They are kept apart so that an open page or a monitor, which list the trash all the time, cannot consent for a person at a terminal.
Demanding the hash on the command line would need no memory, but would break every script that lists the trash and then empties by name.

**Cost.** To empty an edited document one must have listed the trash since the edit, and since the peer's start. Two scripts on one peer count as one viewer, unless they give `seen`.
