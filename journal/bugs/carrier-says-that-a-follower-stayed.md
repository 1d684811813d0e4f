# An edit that went along with its passage is `exact` if the carrier had heard of the delete

- Class: wrong
- State: mended
- Found by: an independent tester of the last fixes
- Cases: `carrier_that_heard_the_delete_says_it_stayed`
- Test: `carrier_that_heard_the_delete_says_it_stayed` in `rigs/cases/neighbours.py`

**How it showed.** A ship's passage had moved in a return, and it typed on from there: "Day 1. Ice ahead.". The shore had neither edit, and deleted " 1.". The mate heard of that, was removed with the ship, and brought both home as "Day Ice ahead.".
The last edit is `exact`, though its passage has moved since it was typed. If the mate has not heard of the delete, it is `moved`. The text is right, and the passage itself is `moved`.

**Cause.** By reading: the carrier finds `in_place` on its own old copy, which can be newer than the one that the author typed on. `unmoored` passes over text that is deleted there already. The author takes the claim's `stayed` over its own finding.

**Fix.** The change that brought it is undone. It came with [the claims' `stayed`](moved-after-the-move.md), at 73b31799. Before that the edit was `moved`.
