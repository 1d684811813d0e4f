# The demo now and then did not start, because a port was taken

- Class: promise
- State: mended
- Found by: repeating `make test` on a busy machine, at 14b8a757
- Cases: none
- Test: `no_port_is_one_that_another_program_could_be_handed` in `crates/daemon/src/demo/fleet.rs`

**How it showed.** `it_leaves_nothing_behind_however_it_is_stopped` failed with "cannot listen on UDP 127.0.0.1:59513 … Address already in use".

**Cause.** The demo had the kernel choose its peers' ports, and let them go while it founded the fleet. Meanwhile the kernel could hand them to anyone.

**Fix.** The peers listen at a loopback address made from the demo's process id, on ports that the kernel does not hand out. A system that has only 127.0.0.1 keeps the old way, and the race.

**Cost.** None.
