# Three fresh seeds leave a needless conflict

- Class: wrong
- State: open
- Found by: the fuzzer, on fresh seeds
- Cases: none
- Test: `known_issue_three_fresh_seeds_leave_a_needless_conflict`

All three fail at dc5297b0 too. None was traced, and no fix was tried.

| Seed | How it shows |
|---|---|
| `--crossings` 990038 | Two people each type lines at the end of a text that was just typed. Both stand whole, under a conflict. |
| `--logs` 9600000029 | Entries that follow a log's first text are one conflict. |
| `--fences` 990025 | A conflict that was settled is not gone. |
