# Coding seals, and the last bytes of a busy link

**The problem.** `peak-short` took 4.05 bytes an edit, where the aim is 3.6, and a camp 8.7 MB a day, where it is 8. [Seals](seals.md#cost) were a seventh of the first.

**The method.** One peer of each simulated scenario wrote down every change that came to it from another site, and those were coded again by one coder. Every message and packet was also counted by its kind.
`peak-short` had one peer a site, `half-returns` a split of nine minutes, and `camps` its first five minutes. Each figure is one run.

## Where the bytes were

Of the 2.06 bytes that a change took in `peak-short`, without seals: text 0.82, places and ranges 0.56, whose turn it is 0.30, the kind of move 0.17, new authors and names 0.11, and clocks and counters 0.11.
A seal's line went through the coder for letters, which knew neither its streams nor its numbers.

## What was tried in the coder

| Bytes, in thousands | `peak-short` | Its seals | `half-returns` | Its seals | `camps` | |
|---|--:|--:|--:|--:|--:|---|
| Before | 799 | 129 | 1,201 | 732 | 6.81 | |
| Seals by their ids and numbers | 739 | 69 | 1,023 | 554 | 6.81 | Kept |
| And counters by their author's last gaps, letters by their place in the word, and a quarter of the table of runs | 737 | 71 | 1,035 | 571 | 6.67 | Kept |

The counters took 1,000 off `peak-short` and the letters 3,000. The smaller table put 2,000 back, and saves each link 18 kB. A link that has carried a seal keeps about 40 kB more.
A line is coded so only if spelling it out again gives the very same bytes. So no seal can change on the way, whatever its format becomes.

| Not kept | Gain in `peak-short` |
|---|---|
| A third guess at each letter, or a guess from the start of the word, in twelve forms | 1.2% at most, and the best for the generator's words was worse on real text. 1.9% with twice the table. |
| Remembering sixteen places where the round of authors left off | 0.7% |
| Sorting each batch by document | It cost 13% more. People type in several documents at once, so their counters no longer follow one another. |

Seals now add 11% to the changes of `peak-short`, where they added 19%. Two thirds of that is ids. The aim of 3% needs fewer seals, and not shorter ones.

## Packets

- **Custody had a packet of its own**, twice in two seconds on every link, as did rows and news of the tree. On a steady link they now wait for the next packet.
  In `peak-short`, headers fell from 31.1 to 27.4 MB, though the second run left out the two idle minutes at the end. With 36 sites and no faults, bytes an edit fell from 4.52 to 4.42, and `delay_p99` stayed at 1.47 s.
- **A camp told its hub which of the hub's edits it held.** It holds one folder of twenty, so that was a ragged list: 6% of its bill. And the hub ignores it, since such a camp counts as no copy.
  Without it, and with the cheaper counters, the first five minutes of `camps` fell from 9.16 to 8.19 MB a day.

## What is left

The whole of `camps` now takes 7.71 MB a day. The whole of `peak-short` takes 3.68 bytes an edit, with a `delay_p99` of 2.0 s, and so still misses 3.6. All that is left in packets would cost delay, and was only reckoned: a parity for six batches and not five would save 0.08 bytes an edit, a batch every 250 ms 0.12, and fewer packets between hubs 0.05.

## Wrong guesses

- **That the order of authors was cheap to mend.** It looks regular to the eye, lump by lump. Two models of those lumps took a twentieth off it.
- **That the riding had slowed edits.** A run that was given one second to settle showed 2.4 s for 2.0. The difference was the edits of sites that were stalled at its end.

## A second try, which ended dearer

The method was the same, with one peer a site. Seals took 77,000 bytes beside 663,000 of other changes, in 1,680 seals and about 1,200 answers. No part stands out:

| Thousands of bytes | Seals | Answers |
|---|--:|--:|
| The change that carries them: author, document, anchor and clock | 9.7 | 4.5 |
| The edit's id, the checkpoint and the counts | 4.9 | 3.9 |
| Ids and lengths of runs | 19.2 | 18.6 |
| Copied text | 7.6 | 9.1 |

| Change | Gain | |
|---|--:|---|
| A run that ends with the seal's edit is coded by that | 1.5 | Kept |
| A link remembers its last 512 lines and far ids | 3.2 | Not kept: 70 lines, and more memory for each link, for 0.01 bytes an edit |
| Readers work out the side of a rival who only added. No answer from an author whom another has typed over, or who typed inside the conflict. An edit that left before a stall is prompt | Not measured apart | Kept. Answers fell to 930 |
| [Marking every garbled word](bugs/a-few-invented-words-stay-unmarked.md) | A loss | Kept. Objections rose from about 35 to 170, and remnants of conflicts got 96 seals |

**Together that is 88,000 bytes, or 13%, where it was 11.6%.** That scenario as a whole went from 3.83 to 3.86 bytes an edit, one run each. Its `cleanup_lag` went from 4.6 to 4.5 minutes, and a few answers still come twenty seconds after the last key.
The first build with those cures copied every side of a conflict for each remnant, which alone took more characters than all other seals.

- **Wrong guess:** that many seals were of edits from before a stall. The counts hardly moved.
- A quarter of the bytes are the deleted text around answers, with its ids. This workload has no line ends and no punctuation, so ending that context at a sentence, or else after a few words, would save most of them. It would save nothing in real text, and was not built.
- Publishing only the seals that break, after outages of any length, would spare most of the others. A reader could then see a garbled number before its conflict.
