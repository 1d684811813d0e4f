# A reader brings a shipmate's last keys home unsealed

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `reader_brings_home_an_unmarked_merge`, `reader_at_the_gateway_seals_nothing`
- Test: `a_reader_alone_brings_a_last_key_home_with_its_seal` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** A laptop dies at sea within three seconds of its last key. A reader delivers the keys, and everyone reads "5548 psi" with no conflict.

**Cause.** Only the gateway sealed for a shipmate, and a reader can write nothing.

**Fix.** Behind a reader, every writer aboard does that. A writer who is cut off with only readers publishes each key's seal in the key's own commit.

**Cost.** Such a writer replaces a line of the companion with each key, but for keys that add whole lines.
