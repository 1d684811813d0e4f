# A progressive JPEG's preview takes three times the memory that is allowed

- Class: promise
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Tests: `the_coefficients_of_a_progressive_photograph_count_as_its_memory`
- Cases: `ordinary.py progressive_photo_passes_the_memory_limit`

**How it shows.** The peer grows by 141 MiB, where the limit is 48.

**Cause.** The `image` crate does not hold JPEGs to `max_alloc`, and keeps all the coefficients of a progressive one.

**Fix.** A progressive JPEG counts three times. One of over 5.5 megapixels therefore gets no preview on the peer.
