# A stall takes time

`sockets_that_never_read_share_one_bound_and_one_that_reads_stays` sent its 5,000 messages in no time, and demanded that sockets be closed. In no time, a client that has stalled cannot be told from [one that reads](../bugs/reading-sockets-were-closed.md).
The messages now come 10 ms apart, on the test's own clock. Their number, the sockets and the bound are unchanged.

`a_paste_that_many_are_sent_counts_once` now waits until its sockets count as stalled, or it would pass whatever they weighed.
