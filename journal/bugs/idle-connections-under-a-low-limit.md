# Idle connections locked the owner out under a low limit on open files

- Class: security
- State: mended
- Found by: an independent reading of the code
- Cases: none
- Test: `idle_strangers_do_not_lock_the_owner_out_under_a_low_limit_on_open_files` in `crates/daemon/tests/processes/service.rs`

**Cause.** Strangers are evicted only at 512 connections. With a limit of 256 open files, as on macOS, the peer ran out of files first.

**Fix.** The peer raises its limit to 1,024 where it may, and takes half of what it gets for connections.

**Also.** The API's socket is now made like the links', so that `[::]` serves 127.0.0.1 on Windows too. That was not tried there.

**Cost.** Fewer connections under a hard limit below 1,024.
