# Two copies of a folder take a slow link from each other before either can use it

- Class: hang
- State: open
- Cases: none
- Test: `known_issue_two_copies_take_a_slow_link_from_each_other_before_either_can_use_it` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** Fuzz seed 345308410: "the two keep changing the roster". It changed only twice: the copy's storage id after 2 s, and the mark of the dispute 413 s later, where 300 s is allowed.
Both copies said within 5 s that they were cloned, and from then on neither acknowledges. In between, the original did not even read the first entry. With 0.7 or 1 s of latency, 11 of the test's 40 timings have no mark after 300 s.
Seed 400351317 did the same at 0.7 s: two entries, 314 s apart, and a link that was reset every 9 s. In 400359020 the last entry came 305 s after the one before.

**Cause.** A parent keeps one link for each key, so each copy's join ends the other's. The loser is sent a reset and joins again at once. The two can fall into a step in which
no link lasts long enough to bring the ledger.

**Tried.** A copy that has noticed its twin stayed away from a parent that had reset its link. A fixed 20 s left 2 of the 40 timings late. A random 12 to 24 round trips (10 to 120 s) left none late up to 1 s
of latency, but 6 of 80 at 1.5 and 2.5 s. In the one that was traced, the loser went to the other parent, links were reset there too, and both copies were often without any. That costs the original contact
and is no sure mend, so it was not kept. A parent that kept its link with one start while that is alive might do, but must not delay an ordinary restart. The fuzzer's check is unchanged, and may draw this again.
