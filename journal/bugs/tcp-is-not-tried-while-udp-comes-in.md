# TCP is not tried while UDP works one way

- Class: promise
- State: open
- Cases: `tcp_is_not_tried_while_udp_comes_in`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** After fifteen minutes a ship had not tried TCP, which would have passed.

**Cause.** The other end's solicitations count as answers, and only a stalled session marks a connection as one-way.

**Tried.** Nothing yet. Unanswered solicitations and joins could count as a stall too.
