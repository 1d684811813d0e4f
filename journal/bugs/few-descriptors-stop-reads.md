# With few file descriptors left, a peer answers reads and `status` with 503

- Class: promise
- State: cannot be mended
- Found by: [a trial story](../runs-of-the-stories.md) that is not in this repository, in five runs of six
- Cases: none
- Test: none

**How it shows.** A running peer is left 12 to 26 descriptors. It answers 503, against S6 and W4, and goes on by itself once it has more. Nothing is lost.

**Cause.** A peer at rest has about 24 descriptors open, so such a limit is below what it needs. The next file that it opens counts as a failed disk, and a stand-in must open the data folder to serve reads.

**Tried.** A running member's limit was lowered while another member wrote, and a client read on a connection that it kept. At 26 and above nothing failed. From 24 down to 18, reads and `status` were still answered.
At 14 they got 503. The standard streams, the runtime, the sockets and the folder's locks take that many, so no file can be opened at all.
