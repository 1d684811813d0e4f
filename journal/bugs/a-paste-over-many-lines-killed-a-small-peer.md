# One patch over a million lines killed a peer of 256 MiB

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: `large_texts.py paste_over_a_column_of_readings_kills_the_peer`, `large_texts.py select_all_and_a_key_kills_the_peer`
- Tests: `millions_of_lines_are_compared_in_little_memory`

**How it shows.** A column of 1.4 million readings is replaced by a corrected copy, or all of a log of 20 MB by one key. The peer aborts, and again at each retry.

**Cause.** To keep the lines that a replacement leaves as they are, all lines of both texts were listed, at about 100 bytes each.

**Fix.** Past 500,000 lines the texts are first compared in blocks, whose ends go by their content. A stretch that is still too long keeps only the lines that both sides may have. If those are too many, the edit is `too-large`. The two cases now peak at 80 and 109 MiB.

**What failed.** Pairing blocks that repeat: among equal lines they paired out of step, and 12,000 unchanged lines would have been typed anew.

**Cost.** A replacement that changes both ends of over 250,000 lines that only repeat is refused.
