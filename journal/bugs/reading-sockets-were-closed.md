# Healthy tablets were closed when many opened one large document

- Class: promise
- State: mended
- Found by: an independent test of the day's fixes
- Cases: none
- Test: `of_many_that_open_a_large_text_only_those_that_stall_are_closed`

**How it showed.** 20 sockets opened a text of 7.5 MB at once, and each read 2 MB a second. Twelve were closed. No release had this.

**Cause.** [The bound on all queues together](stalled-clients-kept-their-queues.md) did not ask whether a client was reading.

**Fix.** It counts and closes only clients that have taken no byte for ten seconds while something waited. Progress is noted at each write to the connection, since one text can take minutes. The peer's own pauses do not count.
Sharing the bytes of equal texts would not have helped those who open different documents, or one that is being typed in.

**Cost.** Clients that read, however slowly, may each lag 64 MiB, as in 0.10.0. So may a stalled one for its first ten seconds.
