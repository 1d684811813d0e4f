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
