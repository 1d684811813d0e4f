# A path under 576 bytes passed no long edit, while `status` showed contact

- Class: promise
- State: mended
- Found by: a reading of the limits
- Cases: none
- Test: `a_paste_crosses_a_path_that_is_narrower_than_any_should_be` in `crates/protocol/tests/network/rates.rs`

**Cause.** Packets had two sizes, and the smaller needs 555 bytes. Probes are small, so the link looked sound, and everything queued behind the first long edit.

**Fix.** After eight round trips in a row that lose a packet of the smaller size and deliver none as large, packets shrink to 200 bytes for a minute.

**Cost.** Headers then take over a quarter of the link.

**No bug.** `status` also shows contact for the seconds that probes take to fail, and a link's old rate until traffic has measured the new one. A peer has no other way to learn either.
