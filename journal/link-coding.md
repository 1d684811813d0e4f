# Coding changes for a thin link

## The problem

The goal is 4 bytes an edit between sites, headers included, so about 3 for the change itself. A change written on its
own takes 22 under the peak load, and 8 of those are its stream's name. At 4,000 edits a second that is 700 kbit/s, on
links of 352. So the coding decides the delay during a surge, and not only the bill.

## What was built

- **Plain**: records with no context, as in a journal.
- **Bytewise**: a context for each link. Streams and documents go by number, and a head byte says what goes on as
  expected: same document, next counter, at the cursor, next clock. Fields are grouped in columns.
- Either of those through **zstd streaming**, flushed after each batch: level 3 with a 64 KB window, and level 15 with
  4 MB as a bound on what general compression can do.
- **Coded**: the same kind of context, with every decision going through an adaptive binary range coder.

Commit ede1a73 has all of them; the losers are in `crates/lab/src/coding/losers.rs`. Only the sending end of bytewise was
built, so its sizes are real but it was never decoded. `driftline-lab coding FILE` takes a scenario or a trace.

The scenario traffic is the peak load with no faults, as a hub would pass it on every 200 ms: ten minutes of it (three
for the surge), starting from an empty context, so every stream and document name is paid for. It comes from a model in
`coding/traffic.rs`, not from the simulator. A **backlog** is the same changes by document, 1,000 to a batch. A live
trace is sent one patch to a batch, so it can never cost under a byte.

| Bytes a change | plain | plain, zstd 3 | bytewise | bytewise, zstd 3 | bytewise, zstd 15 | **coded** |
|---|--:|--:|--:|--:|--:|--:|
| Peak, words, live | 21.97 | 10.75 | 7.49 | 5.31 | 4.98 | 2.16 |
| Peak, unicode, live | 26.23 | 14.19 | 11.74 | 8.12 | 7.40 | 4.19 |
| Peak, unique, live | 28.45 | 14.61 | 13.96 | 9.75 | 6.49 | 5.16 |
| 250 a second, words, live | 21.14 | 11.32 | 6.78 | 5.44 | 5.03 | 2.08 |
| 4,000 a second, words, live | 22.26 | 10.42 | 9.00 | 5.70 | 5.30 | 2.08 |
| automerge-paper, live | 17.74 | 16.52 | 3.12 | 6.12 | 6.12 | 1.10 |
| friendsforever, live | 16.08 | 18.59 | 3.11 | 6.11 | 6.11 | 1.15 |
| friendsforever_flat, live | 16.72 | 17.97 | 3.22 | 6.22 | 6.22 | 1.19 |
| json-crdt-blog-post, live | 17.98 | 18.19 | 4.14 | 6.56 | 6.54 | 1.46 |
| rustcode, live | 31.01 | 21.12 | 16.32 | 10.22 | 8.49 | 4.88 |
| sveltecomponent, live | 22.31 | 19.39 | 8.07 | 8.16 | 8.01 | 2.71 |
| Peak, words, backlog | 21.80 | 9.43 | 7.18 | 3.49 | 3.13 | 1.92 |
| Peak, unicode, backlog | 26.06 | 12.86 | 11.42 | 6.37 | 5.72 | 3.93 |
| Peak, unique, backlog | 28.29 | 13.07 | 13.64 | 7.29 | 3.61 | 3.98 |
| 250 a second, words, backlog | 21.02 | 8.98 | 6.62 | 3.12 | 2.88 | 1.80 |
| 4,000 a second, words, backlog | 22.07 | 9.61 | 8.15 | 4.00 | 3.56 | 2.11 |
| automerge-paper, backlog | 17.74 | 4.49 | 3.13 | 0.51 | 0.41 | 0.30 |
| friendsforever, backlog | 16.08 | 5.43 | 3.12 | 0.89 | 0.81 | 0.52 |
| friendsforever_flat, backlog | 16.72 | 5.46 | 3.22 | 0.98 | 0.92 | 0.60 |
| json-crdt-blog-post, backlog | 17.98 | 6.09 | 4.14 | 1.10 | 1.03 | 0.81 |
| rustcode, backlog | 31.01 | 10.43 | 16.33 | 4.44 | 2.67 | 4.25 |
| sveltecomponent, backlog | 22.31 | 8.19 | 8.08 | 2.48 | 2.23 | 2.09 |

| Peak, words, live | plain | plain, zstd 3 | bytewise | bytewise, zstd 3 | bytewise, zstd 15 | **coded** |
|---|--:|--:|--:|--:|--:|--:|
| ns to encode a change | 52 | 323 | 137 | 299 | 2,353 | 387 |
| ns to decode | 55 | 45 + 55 | | | | 352 |
| State at the sender | 9 KB | 1.25 MB | not measured | 1.25 MB more | 72 MB more | 310 KB |

Times are from single runs on a shared machine, with one link's state warm in the cache.

## The choice

**Coded between sites.** It is less than half the size of anything else on the live peak load, for about the same time
as zstd and a quarter of its memory. zstd has two troubles here. Two hundred authors interleave, so the letters that it
sees side by side have nothing to do with each other; the coder keeps each author's last letters apart. And a flush costs
three bytes, which doubles a lone keystroke.

**Plain inside a site.** Bytes there are free, and plain takes a seventh of the time and keeps almost no state.

zstd 15 does win twice, both times in a backlog. `rustcode` pastes much the same large file again and again, which a
4 MB window finds and we do not: a text over 32 KB goes through zstd on its own, since the coder would hold up the peer.
The `unique` alphabet counts upward, which no person does. Neither is worth 72 MB a link.

## How the coder got there

The first version kept one context for each stream, and took 2.83 bytes. Counting the bits by field showed 2.8 a change
going to the document's number, which should change only once in twenty. The load lets one peer write in two documents at
once, and each switch threw away the cursor. A peer with a person typing and an instrument logging would do the same. With
a **seat** for each stream in each document it is 2.16:

| Bits a change | whose turn | document, counter, basis | move | places and ranges | clock | text |
|---|--:|--:|--:|--:|--:|--:|
| One context a stream | 4.74 | 3.49 | 1.28 | 4.90 | 1.51 | 6.72 |
| A seat in each document | 3.62 | 0.93 | 1.26 | 3.71 | 1.45 | 6.33 |

Letters are guessed from two hashed contexts. Bits of text a change, for the variants tried:

| | peak, words | automerge-paper | friendsforever_flat | json-crdt-blog-post | rustcode | sveltecomponent |
|---|--:|--:|--:|--:|--:|--:|
| **Last 5 and 3 bytes, 64 KB** | 6.31 | 1.58 | 3.35 | 4.86 | 6.31 | 9.30 |
| 5 and 2 | 6.78 | 1.63 | 3.44 | 4.98 | 6.37 | 9.50 |
| 3 and 2 | 6.42 | 1.76 | 3.38 | 5.18 | 6.90 | 10.83 |
| 4 and 2 | 6.32 | 1.63 | 3.38 | 4.94 | 6.45 | 9.78 |
| 4 and 2, 32 KB | 6.64 | 1.67 | 3.39 | 5.00 | 6.58 | 10.11 |
| 4 and 2, 512 KB | 5.83 | 1.59 | 3.37 | 4.88 | 6.34 | 9.43 |
| 4 and 2, ignoring backspaces | 5.22 | 1.66 | 3.39 | 5.02 | 6.53 | 9.86 |

The last row would save 6% of the peak's bytes, and was **not taken**. The generator goes on with its word after a
backspace, as if nothing had happened. People retype, and every real trace gets worse.

## Wrong guesses, and what is missed

- The estimate on paper was 3.8 bytes, of which 1.2 for the targets of range deletes. All places and ranges together take
  0.46.
- The model's jitter makes turns dearer than they are. Batches recorded on two hub links in the simulator, over the first
  100 s of the same load, cost 1.85 and 1.86 bytes a change, with 1.43 bits for the turn. So sorting each batch into the
  expected order, which looked like the next gain, was not built.
- Adding zstd to a context seemed sure to help. For lone keystrokes it turns 3.1 bytes into 6.1.
- The aim was 256 KB of state for each direction of a link. It is 134 KB for one author, 310 KB at peak and 464 KB in the
  surge, most of the growth being seats. Halving the table of guesses would save 32 KB and cost 2% more bytes.
- `unicode` and `unique` miss the goal, at 4.2 and 5.2 bytes. For `unicode` that is mostly the text itself: 2.25 characters
  a change, drawn evenly from 666, are 2.6 bytes whatever the coding.

## Bounds

A change can cost a small fraction of a bit, so a few hostile bytes could unpack to gigabytes. A reader therefore allows
a batch 4 MiB of memory plus 128 times its length, and a writer pads a batch that would be denser than that. No honest
batch is ever refused.

## Cuts

A version goes as its difference from the closest of the last six on the link: for each stream that moved, a gap and a
step in exponential Golomb codes. With 600 streams that each moved by 1 to 400, a test holds it under 1.5 bytes a stream.
A repeat is one byte.

## One range coder

Deltas and links each had their own arithmetic, 48 bits moved a byte at a time and 64 bits moved four at a time, and the
tree had three copies of the varint. The link's arithmetic now serves both, and each keeps its own odds. The link's bytes
are unchanged. In `busy_fleet`, run once side by side, five of the six sets of deltas have the same size and the sixth 3 bytes
more in 1.2 MB; a 20-minute absence takes 1.07 s to write instead of 1.25 s. Folds, which use no range coder, differed as
much in that run, so we claim no gain.
