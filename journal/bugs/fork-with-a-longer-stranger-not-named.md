# Nobody named a fork if the restored founder had forgotten a member with a longer ledger

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_member_with_the_longer_ledger_names_the_fork_when_a_founder_that_has_forgotten_it_goes_on_alone` in `rigs/lab/tests/simulated/forks.rs`

**How it showed.** Seed 914915471 of `fuzz --backups`. A founder was put back to before a ship had joined, and restored the council. Nothing passed between the two, and neither named a fork.

**Cause.** The ship was linked to it as a stranger, and had been greeted before the restoration. A stranger is sent no ledger, and the founder's was too short to tell.

**Fix.** A restoration ends the links of strangers that had read further. Their next greeting shows the fork.

**Cost.** None.
