# Checks of the gate that changed since 1018d544

| Check | Change | Why |
|---|---|---|
| `known_issue_a_running_copy_of_the_trees_root_stays_unknown_to_the_council` | Taken out. `the_first_seeds_pass` lets seed 578 pass, or fail with the same words. | A change to the protocol gives that seed another history. |
| `the_fuzzer_needs` | It fails on a stale history, where it searched. | The search hid its cost. |
| `takeovers.test.ts` | Its first seed is 1. | The gate must repeat. `make fuzz-page` draws fresh ones. |
| `interruptions` | `make test` sweeps the newest older format, and `make upgrade` all. | Each kept format added six sweeps. `make test` still opens every kept folder. |
