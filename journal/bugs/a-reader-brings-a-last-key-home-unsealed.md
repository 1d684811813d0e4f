# A reader brings a shipmate's last keys home unsealed

- Class: wrong
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: `reader_brings_home_an_unmarked_merge`, `reader_at_the_gateway_seals_nothing`
- Test: `known_issue_a_reader_alone_brings_a_last_key_home_unsealed` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** A laptop dies at sea within three seconds of its last key. A reader delivers the keys, and everyone reads "5548 psi" with no conflict.

**Cause.** Only the gateway sealed for a shipmate, and a reader can write nothing.

**Fix.** Behind a reader, every writer aboard does that.

**What is left.** With no other writer aboard, nobody seals. The first writer ashore cannot, since it sees only the merged text. The seal would have to travel with each key, or a reader be allowed to write seals. Neither was tried.
