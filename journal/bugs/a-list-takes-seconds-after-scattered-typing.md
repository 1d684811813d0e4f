# After four people have typed letters all over one document, a list stops the peer for seconds

- Class: promise
- State: open
- Found by: the story `steady_churn`, on a machine with ten times as many runnable threads as cores
- Cases: none
- Test: none so far. The story breaks A8 or W1 in about three runs of eight there

**How it shows.** The first `GET /v1/docs` at rest takes from 8 to over 20 s, or gets no answer in time. Peers then say that they have no contact.

**Cause.** In one profile, some 70% of the peers' time went on `Document::stretches_of`. Its caller is not traced. The 2 kB document had conflicts, so we suspect the search for them. A build that packs no views loses contact there too.
