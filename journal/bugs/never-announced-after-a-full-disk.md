# After a start on a full disk, Python never found the peer

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_peer_that_could_not_say_where_it_runs_does_so_once_it_can`

**How it showed.** Once there was room, the API saved again, but Python said "no peer is running" until a restart.

**Cause.** The peer tried only once to write `running.json`.

**Fix.** It tries each second until that works.

**Cost.** None while the disk has room.
