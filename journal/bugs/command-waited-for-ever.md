# A command waited for ever, or called a busy peer an impostor

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `command_waits_for_ever`, `busy_peer_is_called_an_impostor`
- Test: `a_port_that_says_nothing_is_given_up` in `crates/daemon/src/client.rs`

**How it showed.** `driftline status` never ended if a silent program had the port. At 512 connections it advised stopping the peer.

**Cause.** The challenge had no time limit, and any answer without the proof was an impostor's.

**Fix.** A challenge may take a minute. While a request waits, the peer is challenged again each minute, so one that hangs later is noticed too. A 503
is `busy`.

**Cost.** A command fails if the peer answers nothing for a minute.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
