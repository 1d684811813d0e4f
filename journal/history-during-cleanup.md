# History during cleanup

All figures are **real**, from one run each on a busy machine.

## The problem

At real `peak-short`, each peer of 1018d544 took about 50 MiB more than at cfa235d0, and cleanup did not end in time.

## How we looked

Thirty-seven peers with nearly as many edits showed nothing: 79 MiB, with 27 MB of heap. So the cause was not the work but the shared disk.
We then ran 17 peers with `peak-short`'s documents, at 3,500 edits a second for 50 s. On four of them a preloaded library made each sync take 50 ms, and a second for each 8 MB.
Those stayed at 41 MiB under load, and passed 100 MiB within ten seconds of the final cleanup. One had a peak heap of 75 MB: 34 in history's write buffer, 8 in its queue, and 24 in the store's flush.

Each compaction hands history a whole copy, and a document's first chapter has its full text. That fills a batch, so the thread begins to shelve, which takes over 64 syncs.
Meanwhile the copies of the other documents queue up. The thread then encoded them all into one buffer before it wrote any.

## What we tried

| Change | Slow peers' peak, MiB | They wrote, MB | Kept |
|---|--:|--:|---|
| None | 113, and 119 under the heap profiler | 142 | |
| One arena for glibc | 100 | 138 | No |
| Low thresholds for its `mmap` and trimming | 109 | 140 | No |
| Write each 512 KiB, and shelve two minutes after the last copy | 67, 73, 74, and 78 under the profiler | 108 to 112 | Yes |

The last build also wakes the thread only for a delete of over 200 characters, as cfa235d0 did, where 1018d544 woke it for two. A prototype of that alone took 16% off a leaf's processor time.
Together they took the thread from 15% of a slow peer's samples to 9%. That build had other work too, and the two changes of the last row were not timed apart.

Shelving is put off and not spared: the run ended before it. The intake can now reach 64 to 128 MiB under a long load, in place of 8 to 16, and history's thread reads it at a start. Here history took 42 MB in place of 20.
A shelving that begins just before a cleanup can still fill the queue's 32 MiB. We did not make compaction wait for history, since that would keep markers longer.
