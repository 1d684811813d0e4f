# Search without an index

**The problem.** A search of 2,000 documents, 41 MB, must answer in under 300 ms. In `make bench-page` the median was
220 ms and the worst of 30 nearly 400. Every search rebuilt every document on the peer's one thread, so saves waited too.

**What a profile showed.** The peer's thread did 85% of the work. Matching was a tenth. A third went on something that we
had not suspected: after any commit that frees pages, redb looks through all 131 stripes of its write buffer at each read
of a page. A freshly founded disk has had no such commit, which is why [our first benchmark](daemon.md) saw 67 ms.

## The options

- **Unpack elsewhere** (1cfa98f, 79be8c0). The peer only fetches the bytes of base and journal, a *transcript*, for at most
  5 ms at a time. Two other threads make the text and match it. A reader held open across each commit keeps redb off
  its slow path.
- **And keep the texts in a file** (3879bf7). A search writes what it has unpacked to a nameless file, and the next one
  fetches only the documents whose revision has changed.

Real processes, two runs of each in turn, at real-time priority on 32 cores with a load of 40 to 53. Median / worst in
milliseconds. The first row is from `make bench-page`, and the others from `cargo bench -p driftline -- search`. Both mix
rare words, common ones and pairs.

| | Before | **Unpack elsewhere** | And a file |
|---|--:|--:|--:|
| In the page, from input to results drawn | 219 / 398, 216 / 383 | **129 / 230, 139 / 216** | 78 / 164, 82 / 156 |
| Over HTTP, the first after a start | 69 / 88, 70 / 84 | **64 / 75, 68 / 79** | 62 / 90, 71 / 81 |
| Later ones | 62 / 66, 65 / 115 | **62 / 80, 60 / 114** | 19 / 39, 14 / 26 |
| With 200 keys in every journal, and 1,000 remote edits a second | 205 / 250, 178 / 234 | **86 / 142, 72 / 88** | 16 / 103, 16 / 91 |
| A save during those | 14 / 22, 13 / 37 | **3.4 / 6.2, 3.0 / 3.9** | 1.3 / 22, 1.3 / 2.2 |
| Most resident by then, MB | 31, 32 | **35, 36** | 36, 37 |

**We chose the first.** It meets the aim, and keeps nothing that could be stale or damaged. The file makes a repeated
search four times as quick over HTTP, but does nothing for the first, which is the one that a slow laptop will feel. It
also doubles the library on disk, holds on to deleted text, and still lacked checksums and an end to its life. If typing
into the search box proves slow on real laptops, that commit is where to start.

We did not build signatures of each document's trigrams. They too are no help to the first search, nor to a common word,
since ranking counts the matches in every document that has it.

**What it costs a peer that never searches:** no thread and no work. But redb now reuses freed pages one commit later,
which took about 4 MB more disk in 50. In return every read of a base is cheaper: the peer's thread spent 86 ms on a
search instead of 123.

## What failed

- **More threads.** With six, a peer reached 50 MB resident instead of 32, since glibc gives each thread a heap of its own
  and keeps it. One shared heap saved the memory, and took the median from about 100 ms to 180. Two threads are about as
  quick as six, because fetching is now the slower half.
- **Our first guess** was that building the CRDT was the cost. Moving only that left the page's median at 225 ms.

## Wrong answers found on the way

- A peer that was still joining, or on an old disk, passed over what it could not read yet and said "nothing found". It
  now answers 503, and the page asks again.
- A document that matched only by its name came last, so the limit of 50 could hide the very one that was asked for.

## Accents and phrases

A search makes a copy of each text without its accents, matches that, and leads the hits back to the original. The other
way, a class of letters such as `[eéèêë]` in the pattern, needs no copy, but leaves the matcher no plain string to skip
ahead to. We did not measure it. A phrase is one pattern, with any run of spaces and line ends between its words.

The copy is not free. These are milliseconds of a real peer's CPU, over all its threads, for one search of 2,000 documents
and 40 MB of made-up words. Each is the mean of ten searches, with the dev profile on a busy machine.

| | Before | After |
|---|--:|--:|
| English, with a few signs such as ° | 208 | 224 |
| French, with an accent in every seventh character | 270 | 431 |
| Russian | 226 | 328 |

Russian took 546 until the usual letters were looked up in a table. `make bench-page` has not been run on a quiet machine
since. Under a load of 80 to 100 its search missed the aim both before and after.
