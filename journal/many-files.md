# `import` and `export` of many files

**Problem.** At 20,000 documents both took 7 to 40 times as long as git or rsync. Each file cost a request and the reading of its base, changed or not. An export made eight syncs for each, one after the other.

## Passing over a file

| Option | Against |
|---|---|
| Trust its size and times, as git and rsync do | A save within one tick of the clock, through `mmap`, or on FAT or a share can keep them all. That save would never be imported. |
| Keep the document's version in the base | A version lasts for one run of the peer, so each restart would rewrite and sync every base. |
| Ask the peer about a batch of editions | It would still load every document. |
| **Read the file and its base, and compare one hash of both and of the version with a note** | A cold cache reads every byte. After a restart of the peer every note is stale once. |

The notes are one file that is never synced. A note is true of those bytes for good, so none has to be withdrawn.
An export that passes over a file no longer moves its base on to the newest checkpoint. The older base is of the same text, and names the deletes that the checkpoint would have stood for.

## Sharing the syncs

| Option | Against |
|---|---|
| One `syncfs` for each step of a batch | Only Linux has it, and it waits for every other program's writes too. |
| Take a batch through each step of a replacement in turn | A second version of the code that keeps a last-moment save. |
| **Run the same steps on 32 threads, and share each folder's sync** | More processor time, in switches. `mirror` cannot use it. |

A plain export also wrote each base twice, and now does so once. That leaves three syncs of files for each document, where `rsync --fsync` has one.

**Wrong guesses.** That the threads would cost nothing else. The program kept all threads on one heap, for the peer's sake, and they queued for it. And zstd asks the processor for its features whenever a context is made, which a virtual machine traps: 5% of an export.

## Other costs that grew too fast

| Cost | Cure |
|---|---|
| Each new watch went through all watches. | Only the new one is looked at. |
| `rm` and `trash restore` sent a request for each name, and each made the table of names anew. | Up to 2,000 go as one change. A single rename still costs the whole table. |
| `restore --all` read a whole shelf for each document. | Readers share a shelf's index for ten seconds. |
| Python's `watch` copied the text for each patch. | It does so once for each edit. |

## Figures

`rigs/beside.py` at 20,000 documents, on a disk. The machine had a load of 100 to 200 on 32 cores, so only processor seconds can be compared. Wall seconds are in brackets.

| | 5d386a62, one run | Now, two runs |
|---|--:|--:|
| First `import` | 44 (139) | 40 (36) and 45 (53) |
| First `export` | 62 (408) | 31 (38) and 39 (40) |
| `import`, unchanged | 9.4 (13) | 1.2 (2.3) and 1.2 (1.6) |
| `export`, unchanged | 26 (97) | 1.3 (2.9) and 1.3 (2.0) |

By `strace -c` at 2,000 documents, a first export makes 9,760 syncs where it made 16,000. The single write of a base saves 2,000, and sharing the rest. An unchanged one makes 9 requests where it made 2,009.

**Not cured.**

- A first import still makes four requests for each file, and takes as much processor time as before.
- A line in a mirrored log still costs the whole log: its file and base are written anew, and the base is read four times. Hashing its lines once gave 2.9 s at 30 MB, where 4.5 s had been measured on another day. Only a base that can be appended to would end that.
- Beyond 10,000 files there are no tripwires left, so `echo >>` is read as an editor's save. In a log of 100 MB that takes 90 s.
- A mirror's start still compares every document, and may write every base, on one thread. A new name still costs a layout of all files.
