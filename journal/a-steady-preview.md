# A preview that keeps still

## The problem

The preview replaced all its HTML at each change, and then rested ten times as long as that had taken. Trying it as a new user showed three faults with that one cause:

- With the pointer on "Valve 50", a colleague added an item at the top, and the click ticked valve 49.
- After a tick in 1 MB, the page said "May be out of date" for up to 29 s, on paper too.
- A selection was lost at every change.

## Options

| Option | Verdict |
|---|---|
| Put the scroll position back after replacing everything | Reasoned only. It mends the first fault alone, and not in a list too short to scroll. |
| A library that morphs one DOM into another | Reasoned only. It matches elements by position or by their looks, and a checklist's items look alike. Every box also carried its offset, so one key changed all the later ones. |
| Compare top-level blocks | Reasoned only. A checklist, a table or a log without blank lines is one block. |
| **A tree of blocks with offsets, matched through the exact changes** | Built. |

The editor's changes come from ids, and never from comparing texts. So an old block's offset, carried over them, says exactly which new block it is.

## Figures

`make bench-page`'s checklist of 10,000 items and 1 MB, with five inserts at the top, each as soon as the last was drawn. Real, one run each, at a load of about 50 on 32 cores.

| | Open | A change is drawn after: median | Worst |
|---|--:|--:|--:|
| d614c6e3 | 2.2 s | 9.2 s | 9.5 s |
| Blocks | 1.7 s | 1.5 s | 1.7 s |

That is two changes together, which were not timed apart: less to draw, and a rest of at most a second. The worker still parses the whole text each time.

## What keeping the elements did not mend

- The browser's own scroll anchoring holds the top line, and knows nothing of the pointer. `steady.ts` holds the line under the pointer.
- A short list cannot scroll, so it gets room above or below while a box is pointed at.
- The item under the pointer may be deleted, and a finger has no position before it lands. So a box that has moved takes no click for a second.
- Printing cannot wait for the worker. Parsing on the main thread can take minutes, so paper gets the plain text whenever the preview lacks some.

## What went and came

Gone: `data-offset` on each box, notes made of HTML strings, and the rule that squeezed any table of over 12 columns. A table is now measured when it is printed, and its type shrinks until its longest words fit.
New: `blocks.ts`, `sheet.ts` and `steady.ts`, about 250 lines.
