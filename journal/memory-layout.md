# Laying a document out in memory

## The problem

Purging is not enough. Busy text breaks into runs of 4.7 characters, and each needs an id, a place in the order and an
entry in an index by id. The limits are 3 times the text on real traces and 4 in churn, with a goal of 2. The same code
must keep up with the fastest libraries, and load and save a document for every fold.

## What was tried

All have runs in leaves, a B-tree of sums over the leaves, and an index that records only where a stream changes leaf. An
id is one word inside a document: a slot for its stream, and 40 bits of counter.

1. **Plain** (34e0aac): 32-byte runs, 64 to a leaf, and 8-byte index entries.
2. **Packed leaves** (067d82b): a leaf at rest is rows of bits, with a base and a width for each column. The leaves being
   edited are unpacked.
3. **Packed index** as well: entries as narrow as their chunk allows, searched in place. Still 64 runs to a leaf. This step
   was not committed on its own.
4. The same with **80 runs to a leaf** (0512141). Chosen.

Heap after cleanup, as a multiple of the live UTF-8 bytes:

| | 1 | 2 | 3 | **4** |
|---|--:|--:|--:|--:|
| automerge-paper | 2.96 | 1.38 | 1.32 | 1.30 |
| rustcode | 2.39 | 1.34 | 1.27 | 1.25 |
| sveltecomponent | 1.95 | 1.24 | 1.21 | 1.17 |
| json-crdt-blog-post | 2.67 | 1.30 | 1.27 | 1.24 |
| friendsforever_flat | 6.73 | 2.44 | 1.97 | 1.90 |
| Churn, 5 million edits | 8.93 | 2.85 | 2.38 | 2.28 |
| Churn, 600 authors | 9.26 | 3.23 | 2.80 | 2.71 |
| Bytes for a kept marker, in churn | 11.3 | 4.0 | 3.6 | 3.5 |

These are `heap_bytes` after one purge at the end, which `tests/memory.rs` shows to equal the allocator's count.
[text-performance.md](../docs/text-performance.md) measures after one more keystroke, and gets a little more.

## What it costs

Little on real traces, where edits stay in a few leaves: automerge-paper went from 9.4 to 9.1 million local edits a second
with packed leaves. In churn every burst opens one leaf and closes another, and it went from 3.8 to 2.6 million. After
tuning, packing and unpacking are still 37% of the time there. That is why local edits at random places in a small
document run at about 0.4 of diamond-types' speed, where the aim was 0.5. Memory comes first. All speeds here are from a
shared machine.

Fixed widths were chosen over variable-length integers, which were not built, because rows then decode without a branch,
and a purge can tell from two bytes of the header that a leaf has nothing for it.

## Folding

A fold loads a base, applies a batch, purges and saves. Means over 2,000 documents under the peak load (`busy_fleet`), with
46 edits going into 23 KB:

| | Load | Apply | Purge | Save |
|---|--:|--:|--:|--:|
| A list of runs, through serde (34e0aac) | 67.8 µs | 18.2 µs | 15.4 µs | 22.9 µs |
| The packed layout, copied out (0512141) | 6.1 µs | 11.9 µs | 12.9 µs | 3.5 µs |

Checking a snapshot in full means sorting its runs to prove that no id is used twice. So there are two readers: one for
bytes from anywhere, and one for one's own disk, which stops at the checksum.

## Purging in steps

Purging all 4.4 million markers of the churn takes about 0.22 s. In steps of 2,000 runs the longest was under 4 ms in that
run, and under 6 ms in any with packed leaves. Emptied leaves stay in the tree until the last step, which numbers the rest
afresh, so the tree needs no code for removal.

## The worst case

One-byte characters, each a run with an index entry of its own, counters far apart, and then deletes until the leaves are
at their emptiest. Bytes a character, besides 68 for each stream and 1 KB:

| Authors | Counters up to | Layout 4 |
|--:|--:|--:|
| 1 | 2⁴⁰ | 14.3 |
| 600 | 2²⁰ | 10.7 |
| 600 | 2³² | 14.2 |
| 6,000 | 2³² | 14.6 |
| 600 | 2⁴⁰ | 16.2 |
| 6,000 | 2⁴⁰ | 16.6 |

The aim was 16 and a constant, and it is missed in two ways. Counters near 2⁴⁰ are stored twice, in the run and in the
index; a stream would have to write a terabyte to get there. And a stream's 68 bytes are no constant, if every character
has a different author. Its random id alone is 8.

## Wrong guesses

- That the 8-byte index would be small beside the runs. Once they were packed, halving it saved a sixth of the heap.
- That open leaves could be as many as convenient. They count against a small busy document's allowance of 256 KiB, so
  there are 48, and a test holds the total between purges under 200 KB.
