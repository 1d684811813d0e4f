# After a lost disk, a line that named the present run passed for a retry

- Class: lost
- State: mended
- Found by: `make cases`
- Cases: `last_copies.py script_repeats_an_entry_after_a_lost_disk`
- Test: `so_is_the_same_line_under_that_id_if_it_names_the_present_run`

**How it showed.** A backup was put back, with a script's counter. The script appended the same line under an id that it had used since, and named the present run. The answer was "saved", and the line stood only once.
The case holds at b07357ca, and not at 03fe1e42.

**Cause.** Since [the fix for two lives](two-lives-lost-the-keystrokes-they-shared.md), each edit that ends a line leaves a stub, and no longer only a bare one. A stub's hash did not have the run.
[The first such bug](another-edit-passed-for-a-retry.md) had only a case on real peers for this, which `make test` does not run.

**Fix.** The hash has the run, if the edit names one and no base. A retry names the same run, and still finds its stub.

**Cost.** A stub that 0.13.0 has left for such an edit matches no retry. That retry gets `run-ended`, in doubt, as it did before 0.13.0.
