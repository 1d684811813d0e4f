# An idle `mirror` waits

**Problem.** Four times a second it walked the folder, took every file's stamp and fetched the list of documents. With its peer that took 13% of a core at 2,000 documents, and all of one at 20,000.
The list also counted every document's conflicts, so a mirror held up other people's saves.

| Option for the folder | Against |
|---|---|
| Look less often when nothing happens | The first save after a pause takes as long as that pause. |
| Wake on the notices that already count loads | They come from a watch on each folder. A write by way of a hard link elsewhere makes none, and neither does the making of that link. |
| The same, and poll the files that have hard links | A new link is found only by a scan. After `cp -al`, that is every file. |
| A watch on each file, in the same queue | The kernel merges only equal notices in a row. Two for each write would overflow the queue at a save of 8,192 writes, and lose the counts. |
| **A watch on each file, in a second queue** | About a kilobyte of the kernel's for each. So it takes half of the user's watches at most, and polls the other files. |

The volumes whose silence is believed are a list, since FUSE and a virtual machine's shared folder accept a watch and then say nothing.

| Option for the peer | Against |
|---|---|
| A socket that watches every document | The peer keeps a view of each. |
| A hash of the list, as attachments have | Each change costs the whole list, so a busy fleet gains nothing. |
| **A count of revisions, which each document notes when it changes** | Eight bytes for each document. A change of names still sends the whole list. |

The random days take the same path as a running mirror: their looks examine only the files that inotify names. They passed unchanged.
They do not wait between looks, so `mirror_at_rest.rs` checks that each kind of change ends the wait.

At rest the mirror makes 20 system calls a second, to ask whether its path still leads to the same folder.

| Share of a core, with its peer | Before | Now |
|---|--:|--:|
| 2,000 documents | 10 and 13% | 0.09% |
| 20,000 | 100%, on another day | 0.46% |

The mirror's own part is 0.03% at 2,000. A peer compacts for a while after an import, with or without a mirror: 0.17 s in one spell of ten seconds at 2,000 documents.
