# Tests of real processes failed by chance, once there were over 255 peers in all

- Class: promise
- State: mended
- Found by: `make test`
- Cases: none
- Test: `Station::new` in `crates/daemon/tests/processes/station.rs` asserts that it has addresses enough

**How it showed.** Two peers could not start: "Address already in use".

**Cause.** Each gets a loopback address by a counter of one byte, which went round while a slow test still ran.

**Fix.** The counter has ten bits. No limit, timing or assertion changed.

**Cost.** None.
