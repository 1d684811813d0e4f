# A retry can double its edit on a disk that has gone back

- Class: wrong
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** It takes a rollback that the peer has not noticed, or an edit that names no run. The double is reported, unless 200,000 edits have followed.

**Cause,** by reading. The receipt went with the newer disk.
