# A stopped `append` saved half a line

- Class: wrong
- State: mended
- Found by: an independent tester of the clients, on real peers
- Cases: `stopped_append_saves_half_a_reading`
- Test: `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` and `an_append_that_is_stopped_after_a_whole_line_saves_it_and_succeeds` in `crates/daemon/tests/processes/files.rs`

**How it showed.** SIGTERM came when the pipe had `12:01 temp -3` of `-31.6`. That was saved, `append` succeeded, and the next run's first line was glued to it.

**Cause.** The signal counted as the end of the input, where a last line needs no line break.

**Fix.** After a signal only whole lines are saved. The rest is printed, and `append` fails. A shutdown may stop the instrument first, so an input that
ends in half a line, after earlier lines were saved, waits a quarter of a second for a signal.

**Cost.** That wait. An input that ends with no signal is still saved to its last byte, since `printf` cannot be told from an instrument that died in mid-line.

**Independent reading.** On a real peer, 40 runs were stopped at a random byte, half of them just after the pipe had closed. Each saved only whole lines and printed the rest.
