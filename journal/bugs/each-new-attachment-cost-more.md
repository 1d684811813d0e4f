# Each new attachment takes longer for every one that exists

- Class: promise
- State: partly mended
- Found by: independent tests of the system's limits and of the clients
- Cases: none
- Test: `a_new_file_has_no_other_looked_at_again`

**How it shows.** An import of 6,000 small files takes 200 s.

**Cause.** Each addition rebuilt the catalog, and reviewed every blob.

**Fix.** A table that has only gained new files at free paths is read the short way, and only their blobs are reviewed. The oracle holds each such reading against the long way.

| Seconds for each 1,000 `PUT`s of 100 bytes, one at a time, on one peer | 1st | 2nd | 3rd | 4th |
|---|--:|--:|--:|--:|
| b07357ca, release build | 4.4 | 13.4 | 19.0 | 27.6 |
| Now, test build | 1.3 | 1.6 | 4.3 | 6.7 |

That is one run of each, side by side on a busy machine, with the folders in memory.

**What is left.** The core still hands over every line of the table that has changed, and they are hashed: about 1.5 µs for each file in that folder. A rename or a deletion still takes the long way.
