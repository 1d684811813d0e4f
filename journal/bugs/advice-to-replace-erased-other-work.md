# The advice of `import` erased colleagues' work

- Class: wrong
- State: mended
- Found by: an independent test of the command line
- Cases: `advice_to_replace_erases_other_work`
- Test: `the_advice_for_a_file_that_no_peer_has_concerns_only_that_file`

**How it showed.** One file of a dead laptop's folder had never reached the fleet. `import` advised `--replace`, which on the folder set every other document back too.

**Cause.** The advice did not say what to give `--replace`.

**Fix.** It says to import that one file by itself, and not its folder.
