# Two crews in reach of each other took four minutes to link

- Class: promise
- State: open
- Found by: the fuzzer's voyages, in seed 3725480444
- Test: none

**How it showed.** As `APART`. A removed crew at a metered site and a crew of members came into reach of each other, and of nobody else, on 12 kbit/s. Their first exchange came after 240 s, which is the voyages' limit. Nothing was lost.

**Cause.** Inferred, and not traced. A metered site is not called, and its own search for absent members slows to one call in five minutes. To meet the limit it would have to call more often, and pay for that through every outage.
