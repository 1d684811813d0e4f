# After two plain power cuts, `doctor` called the history damaged

- Class: promise
- State: mended
- Found by: `make cases`
- Cases: `disks.py doctor_after_a_power_cut`
- Test: `a_torn_write_is_no_damage_once_more_has_been_written_but_any_flipped_bit_is`

**Cause.** `doctor` excused a torn write only at a file's end. The next run writes on behind it, and then it was a hole.

**Fix.** A hole is excused if it is the start of a frame that says that it is longer, and is no sound frame with a spoilt length.
That alone did not mend the case: on ext4 the file had got its length and only zeros. So a hole that ends in zeros from its last sector on is excused too.
