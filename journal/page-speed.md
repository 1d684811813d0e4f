# The page's speed

**The aims.** A 1 MB document opens in under a second. A keystroke takes less than a frame (16.7 ms) while 40 remote
edits a second arrive. A search of 2,000 documents answers in under 300 ms. `make bench-page` judges the 99th
percentile, which for opening and searching is the worst run.

All figures are real: real peers, fresh random text, and headless Chromium drawing without a GPU. They were taken on 32
cores that other work had overloaded, and the load average is given with each. Only the next section is from a quiet one.
A key's *work* is its wait for the main thread, its handling, and the frame that draws it.

## On a quiet machine

At 0bc3413, opening 1 MB and typing both pass. With colour by author, a key's work was 5.9 ms at the median and 9.4 ms at
the 99th percentile. Search then missed in its worst runs: in two sets of 30, the median was 220 and 215 ms, and the worst
328 and 399 ms. Later figures are at the end.

## Under load

Two runs of the release build, in milliseconds. The second had a raised priority, which made no difference.

| | Median / p99, load about 70 | Load 78 to 172 | |
|---|--:|--:|---|
| Open 1 MB, new browser profile, restarted peer | 392 / 473 | 496 / 676 | met |
| Work for a key, in the middle | 10.2 / 22.1 | 9.8 / 21.9 | p99 missed |
| At the end | 10.4 / 25.6 | 10.3 / 27.7 | p99 missed |
| Coloured by author | 10.7 / 27.7 | 9.6 / 23.6 | p99 missed |
| Search 41 MB, from input to results drawn | 256 / 499 | 233 / 469 | p99 missed |
| Open a report of 10,000 edits (3 passages) | 365 | | |

In a profile of the typing, the main thread was idle 62% of the time, and the editor's updates took 8%. The
largest single cost of ours is storing the draft, under a millisecond a key. We keep that.

## Highlighting

| p99 work for a key, load about 35 | Middle | End | By author |
|---|--:|--:|--:|
| CodeMirror's incremental parse of the whole document (9440dd3) | 294 | 175 | 152 |
| The same parser, on only the lines that are drawn (250beb9) | 13.4 | 20.0 | 46.2 |

We had guessed that an incremental parser would cope. CodeMirror lets it run for up to 20 ms in each update, and there
are 60 updates a second here. Parsing only the screen wins, at one price: a code fence that opens more than 8,000
characters above is not noticed. The preview is exact.

Colouring by author made a new mark for each edit. Joining an author's marks, and no longer asking the peer again
whenever its answer was a few edits old, took the median from 22.6 to 9.9 ms.

## Search

The median was 376 ms at first. Matching on other threads, and asking at once instead of after a 60 ms pause in typing,
made it 244. [The rest has a page of its own.](search.md)

## The timings that the manual gave until version 0.9

Three runs of `chrt -r 1 make bench-page` at ff2aab3, in milliseconds. Other work kept the load on the 32 cores between
115 and 170, hence the real-time priority.

| | Aim | Median | 99th percentile | Worst |
|---|--:|--:|--:|--:|
| Open 1 MB, with a new browser profile and a restarted peer | 1,000 | 209 to 220 | | 239 |
| Work for a key, among 40 remote edits a second | 16.7 | 5.8 to 6.6 | 8.0 to 13.4 | 36 |
| Search 2,000 documents, 41 MB, from input to results drawn | 300 | 116 to 165 | | 178, 253, 297 |
| The first search after a start | 300 | | | 122, 134, 133 |
| Open a report of 10,000 edits, as 3 passages | | 209 | | 210 |

One plain run with the peer of 1b2f38c, on a nearly quiet machine, met every aim too. Search took 115 ms at the median and 196 at
worst.

Fewer than one key in a hundred takes longer than a frame. The slowest searches meet the peer compacting the documents that
it has just imported, on the benchmark's tenfold clock. On the true clock, the worst of 90 took 145 ms. Without the
priority, under that load, search missed: 214 ms at the median and 398 at worst.

Those runs are from before the page knew ids. Measured beside the old page, that changed nothing for a document that was
written in one go. One that has been edited all over, in 200,000 runs, now opens in 629 ms instead of 267.
