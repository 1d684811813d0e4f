# For a moment, a shipmate showed two edits of one author in the wrong order

- Class: wrong
- State: open
- Found by: the audit of d8b544b4
- Test: the case `a_shipmate_turns_two_passages`, which is expected to fail
- Cases: `a_shipmate_turns_two_passages`

**How it showed.** In the story `upgrade`, seed 409159243, on a starved machine. Two changes on its socket, 0.4 ms apart, turned two passages and turned them back. It gave a notice. No other peer showed that order, and the author rightly said `exact`.

**Cause.** Not traced. The shipmate was still returning, and the author had been home for a while, so two replacements of its old copy probably fell in one poll.

One of 300 later voyages had a passing order, with a notice. A child took its parent's old copy, which had the anchor of one of its passages elsewhere. That passage followed, past another by the same author.
[One way to such an order](an-old-copy-that-was-behind-imposed-a-guess.md) is mended.

It did not show in 530 earlier voyages. No test has [two other single runs](../runs-of-the-outside-check.md) that are not traced:
in 785401369 a laptop showed two edits in another order than one of their authors had, with a notice, and 1644643 broke `between-neighbours` before its crew had reported.

Of 600 fresh voyages from 1428378900, b07357ca failed one in this way (1428379197), and 8f45414b two (also 1428379382). That is before [a shipmate's order was kept](an-old-copy-that-was-behind-imposed-a-guess.md).

Both still fail at 1c7febd1. In each, the turn comes when a peer merges an old copy whose order prevails, after several peers had placed different parts of one crew's text.
That fits [the swaps among old copies](members-edits-change-sides-in-old-copies.md), where what is typed on a passage follows it past others. Which placement first turned the two was not found.

Both seeds pass at 0.13.0, where they have other histories. Nothing was changed for them, and one of 200 fresh voyages, 8500018, turned two passages in a merge likewise.

**8500018 is traced.** It still fails at dc5297b0. Laptop 1 had typed at sea beside a character that the fleet then deleted and purged, and the fleet typed there too. So neither order of the two passages is the true one.
Laptop 1 placed its passage before the fleet's by its own refresh, and laptop 4 had placed it after. Laptop 4 then typed on it. When they merged, 4's order prevailed, and 1 showed the turn, with a notice and a report of its own edit.
The checker asks for a report of 4's edit too, which never changed sides on 4. That is [the turn on a third peer](stranded-inserts-change-sides-on-a-third-peer.md), whose test is expected to fail.
Why the two placements differed was not found. Both would have to follow from the changes alone, and not from the old copy that each had.
