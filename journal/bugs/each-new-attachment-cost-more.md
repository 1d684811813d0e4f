# Each new attachment takes longer for every one that exists

- Class: promise
- State: mended
- Found by: independent tests of the system's limits and of the clients
- Cases: none
- Test: `a_new_file_has_no_other_looked_at_again`, `only_appended_lines_are_read_again`

**How it shows.** An import of 6,000 small files takes 200 s.

**Cause.** Each addition rebuilt the catalog, and reviewed every blob.

**Fix.** A table that has only gained new files at free paths is read the short way, and only their blobs are reviewed. The oracle holds each such reading against the long way.

| Seconds for each 1,000 `PUT`s of 100 bytes, one at a time, on one peer | 1st | 2nd | 3rd | 4th |
|---|--:|--:|--:|--:|
| b07357ca, release build | 4.4 | 13.4 | 19.0 | 27.6 |
| With that fix, test build | 1.3 | 1.6 | 4.3 | 6.7 |

That is one run of each, side by side on a busy machine, with the folders in memory.

**The rest.** The core still handed over every line of the table, and two surveys went through every file after each change. It now hands over only what follows the last reading, if the ids before that are the same. The surveys run once a second.

| Processor seconds for each 1,000 `PUT`s, test build, on a busy machine | 1st | 2nd | 3rd | 4th |
|---|--:|--:|--:|--:|
| Before | 3.9 | 5.4 | 6.7 | 9.6 |
| After | 2.7 | 2.9 | 2.8 | 3.6 |

That is one run of each, the fourth under a profiler. Comparing the ids still walks the table's runs, which was 5% of the fourth. A rename, a deletion and each checkpoint still take the long way.
