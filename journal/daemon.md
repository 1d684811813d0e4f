# One thread, a log file, and redb in pieces

**The problem.** 600 real peers must fit on one machine, and one must idle under 40 MB with 2,000 documents, start in a
second, and never call an edit saved that a failing disk could take back.

**One thread.** The HTTP server, QUIC and the peer share it, and it blocks while the disk syncs. A second thread would
serve only the page's files meanwhile, since every request needs the peer, and would add two wake-ups to each request. What
arrives during a sync makes the next group commit, so a slow disk makes groups larger without any tuning. The cost is that
long work must be cut up: search fetches documents 5 ms at a time. We did not build the two-thread design.

`cargo bench -p driftline`: real processes, 41 MB of text in 2,000 documents, one run, on a machine with 46 busy
processes on its 32 cores.

| | |
|---|---|
| Kill, start and first read | median 50 ms, worst 58 ms of 5; with a long log, 75 and 91 ms |
| Resident when idle | 16.3 MB (1.5 MB of heap), one thread, 1.3 wake-ups a second |
| Resident after editing every document | 28.9 MB where they were edited, 16.8 MB on the peer that received them |
| Search of everything | median 67 ms for a rare word, 74 ms for "e" |
| Save, one at a time | median 4.0 ms, worst 155 ms of 6,000 |

We expected search to need an index. Reading every document is fast enough, though [not as easily as this suggested](search.md).

**Blobs in pieces.** redb rounds a large value up to a power of two. 2,000 blobs sized like `peak.toml`'s documents, 40.6 MB:

| | Disk | Write all | Read all |
|---|--:|--:|--:|
| One value each | 59.4 MB | 145 ms | 29 ms |
| **Pieces of one page, and a shared tail** | **43.1 MB** | 230 ms | 83 ms |

Reading a document costs 27 µs more, and 600 peers take 10 GB less. Pieces also let a journal grow without rewriting its
start. The first row is the same code with `PIECE_BYTES` set to a gigabyte. The file is sparse, which we forgot: a copied
one took 70 MB. A founding disk is now compacted before it is copied.

**The log is not preallocated.** Overwriting zeros should spare each sync a journal commit. With 200 processes appending
400 bytes at a time on ext4, it gave 28,700 and 43,200 syncs a second against 25,100 and 39,200, and nothing for one
process. That is not worth a second way for the log to end.

**What a failing disk can hide.**

- After a failed sync, Linux keeps showing the bytes and the next sync succeeds. A reopened peer would find the edit, and
  answer a retry with "saved". So the log is cut back to what was last synced.
- With one-phase commits, redb takes a damaged commit for a torn one and rolls it back, after we have emptied the log. So
  commits have two phases.
- Checksums find a changed blob, but one flipped bit in a key makes a blob vanish. redb's own check would find that, but
  would condemn the whole store for a bit in one document, which the protocol can repair alone. So we keep a sum of the keys.
- Opening a peer writes, and so does opening redb, so neither can be counted on with a full disk. Reads are then served by a
  peer on a scratch disk, whose writes stay in memory and which is given no edits, packets or time.

**How it was checked.** `tests/processes` kills a peer 40 times among six writers (about 4,500 edits), and every other time
also undoes its unsynced writes. With the log's sync taken out, that test fails at the first such power cut. By hand, once
each: a full tmpfs, also across a restart; `EIO` injected into `fdatasync` with strace; 1,171 requests that schemathesis
made from the OpenAPI description; and the two-laptop start, in two network namespaces with the cable pulled.

**A wrong guess.** A test restarted two of three voters while the third was away, and waited for the ledger to name the
third. It never did: under `voter-confirms`, a restarted voter in a council of three needs both others. That is right, but
`status` said that nobody held up cleanup. It now names the voters that a stuck council waits for.

**Slow and many HTTP connections.** The server had no limit on either. A plain timeout on headers also closes idle
connections, and a client's next request can meet one closing; a plain cap lets any local user lock the owner out. So the
token decides. A connection that has not shown it gets 30 s in all, and gives up its place among the 512 to any newcomer.
One that has is closed after ten minutes without a request, long after clients drop it themselves.
