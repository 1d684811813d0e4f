# After four people had typed letters all over one document, a list stopped the peer for seconds

- Class: hang
- State: mended
- Found by: the story `steady_churn`, on a machine with ten times as many runnable threads as cores, and a soak of real peers
- Cases: none
- Test: `a_conflict_of_thousands_of_seals_is_read_in_good_time` and `a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time` in `crates/protocol/src/seals/tests/mod.rs`

**How it showed.** The first `GET /v1/docs` at rest took from 8 to over 20 s. Peers that were asked after each edit, as `mirror` does, lost contact.

**Cause.** A side takes in what its author typed after each seal. For each such stretch, every run of the side was looked up in the text again, and all of that once for each seal of the conflict.

**Fix.** An author's characters in a conflict are looked up once (`Sequels`). Where each run stands is kept as the side grows.

**Cost.** A position for each run while a side is read. A conflict of 1,375 seals takes 0.2 s on a busy machine, still on the engine's thread.
