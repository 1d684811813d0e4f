# A retry was answered `damaged` after its document had been given up

- Class: promise
- State: open
- Found by: the fuzzer
- Cases: none
- Test: `known_issue_a_retry_is_put_off_on_a_damaged_peer_after_a_give_up` in `rigs/lab/tests/simulated/fuzzer.rs`

**How it showed.** Seed 2879993128 at 4dcb0fb. A peer whose ledger and stubs were damaged saved an edit, read of a give-up, was killed, and read of it again. The edit's retry was then refused, twice within a second.

**Cause.** Not traced. The fuzzer has only just begun to retry across give-ups.

**Tried.** Nothing yet.
