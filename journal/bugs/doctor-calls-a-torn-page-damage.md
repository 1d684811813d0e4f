# After a plain power cut, `doctor` can say that the disk may be wearing out

- Class: promise
- State: open
- Found by: an independent test of the operator's tools

**How it shows.** On ext4 with blocks of 1 KiB, 5 of 82 cuts tore a page of a log. `doctor` called that damage, and exited with 1. Nothing was lost. Where pages are written whole, none of 264 cuts did so.

**Cause,** by reading. `Reading::is_damaged` counts a spoilt page even in the last commit, which nobody was told of.
