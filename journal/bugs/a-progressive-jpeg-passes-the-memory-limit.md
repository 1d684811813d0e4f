# A progressive JPEG's preview takes three times the memory that is allowed

- Class: promise
- State: open
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py progressive_photo_passes_the_memory_limit`

**How it shows.** The peer grows by 141 MiB, where the limit is 48.

**Cause,** by reading. The `image` crate does not hold JPEGs to `max_alloc`, and keeps all the coefficients of a progressive one.
