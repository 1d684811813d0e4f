# Guessing the runs of a range

## The problem

Real `peak-short` took 6.6 to 6.9 bytes an edit on one machine and 5.6 on four, where cfa235d0 had taken 4.1. We suspected what only real peers send. But the simulator now takes as much:
6.15 in a form with 60 sites of two peers. So we counted every byte by its kind, in the first 110 s of the whole scenario, **simulated**:

| Bytes an edit | | |
|---|--:|---|
| Edits | 1.93 | As at 1018d544 |
| Seals | 1.04 | 0.66 then. They rise to 1.8 with the surge, and to 3.0 if documents are a third as long |
| Headers | 1.10 | 5.7 packets a second down to each site, and 4.4 up, of 95 bytes |
| Parities and repeats | 0.85 | They grow with the first two |
| Probes and lone acknowledgements | 0.20 | Two thirds go into outages |
| Ledger, council and tree | 0.16 | |
| Echoes | 0.02 | |

**What had grown was the seals**, and the parities on them. We then recorded all that one link carried, and counted its bits by field. Half of the seals' bits, and a seventh of the edits', named **runs**:
a range or a passage is a list of stretches with consecutive ids, and text that was typed with corrections breaks every two or three characters. A seal named 17 to 27 runs.

## Options

The link has carried the very edits that made those breaks. Each figure is the bytes an edit of one recorded link, seals included.

| | The peak's first 110 s | 200 s, documents a third as long |
|---|--:|--:|
| Before: a table of 256 runs that seals had named | 2.98 | 5.48 |
| **A table of 8,192 breaks, learnt from all edits: 64 kB** | **2.76** | **4.97** |
| 16,384 | 2.72 | 4.84 |
| 32,768 | 2.68 | 4.72 |
| A million | 2.62 | 4.36 |
| 8,192, kept for documents that have a hundredth of the edits | 2.72 | 4.87 |

A hub has a table for each child that is out of step, and a second while it sends bulk. Its memory has a limit too, so we took the smallest. The last row gains 1.5% for a count in each document and a threshold, and was not kept.
Coding took no longer that we could measure, on a busy machine.

## What did not pay

- **Marking every run of a deleted range**, and not only its first, pushed more out of the table than it gained: 4.42 against 4.36.
- **A parity that rides on the next packet** saves its header, but comes 200 ms later. To keep the delay it must cover four batches and not five, which costs more than the header. Not built.
- **Shorter headers.** Our own 20 bytes are 0.2 an edit. Numbers that wrap would save half, and let a packet that is very late pass for a new one. Not built.
- **Fewer probes into a long outage.** They are 0.6 bytes an edit of `bad-day`. Spacing them at a thousandth of the outage, up to a third of a round trip, would save 0.25 by arithmetic, and add 80 ms to every return. Not built.
- **Ignoring backspaces when letters are guessed** would save about 0.14, as [before](link-coding.md), and only because the generator goes on with its word. Not taken.

## Smaller guesses

Measured afterwards, in the same way. The second link is from 60 sites of two peers, with the surge.

| | The peak's first 110 s | 200 s | English, bytes a letter |
|---|--:|--:|--:|
| With the table of breaks, and seals' notes coded by their numbers | 2.629 | 3.194 | 0.337 |
| The round of authors goes on where it was left, after one who is late or types twice | 2.604 | 3.125 | |
| And a guess from the start of the word, odds for its second letter, and a short guess that learns only where the long one fails | 2.586 | 3.103 | 0.324 |

Odds with twice the memory, and authors that are kept four times as long, were each a little worse.

With all of this, and with fewer seals, the form with 60 sites takes 4.97 bytes an edit where it took 6.15. Headers and parities are now a third of that, and neither can shrink much without delay.
