# Ordering characters so that markers can go

## The problem

The rival libraries hold 9 to 557 times the live text on real traces, and far more after a busy month, because they keep
something for every character ever typed. To discard a marker, two things must be true: no later edit names it, and no
later edit's place depends on it. The ordering algorithm decides whether they can ever be.

## Options

| | An insert names | Can a marker go? | Typing backward |
|---|---|---|---|
| Yjs (YATA) | Its left and right neighbours, deleted or not | No: new edits keep naming markers | May interleave |
| Fugue | A parent in a tree, deleted or not | No, for the same reason | Stays whole |
| **RGA** | One visible character, and a Lamport key | Yes, with three rules | Interleaves |

Only RGA was built. The others fail on the first condition by design, so there was nothing to measure. The price is that
two passages typed backward at the same place interleave, which `tests/text/cases.rs` pins down.

## The three rules

Histories of 1,000 that go wrong with one rule left out, in `tests/text/histories.rs` as of 067d82b:

| `visible-anchor` | `steady-clock` | `barrier` |
|--:|--:|--:|
| 880 | 193 | 84 |

With all three, 5,000 histories passed.

**A wrong guess: that random histories would find a missing barrier.** The first fuzzer passed with the rule left out, as
soon as an unrelated change moved its random numbers: none of 200 histories noticed. A barrier matters only when an insert
races the delete of its anchor, the delete becomes stable first, and a third author who has not seen the insert types just
before it. Holding back one author's edits, and keeping some texts three characters long, brought that to 15 in 1,000.
What worked was to stop waiting for luck. After each purge, the test tries on a copy the oldest inserts that could still
legally arrive. That gave the 84, and it checks every delta's barriers too.

## Which key a keystroke takes

Plain RGA takes the clock plus one. While others type elsewhere the clock jumps, and each jump ends a run. But RGA needs
less: a key above the anchor's, and above that of the item on the right. So typing on from one's own character takes the
lowest such key.

The catch is that a purge may have lowered the key on the right, here but not elsewhere. The first idea was to argue that
this cannot matter while the anchor's own key is intact. That fails for a purge in steps, which may reach the two with
different stable versions. So a document keeps a **floor**, the highest key that it has forgotten, and new keys pass that
too. The floor also lets it refuse a duplicate from a stream that it has forgotten.

| Net change after 20 minutes (`busy_fleet`) | Clock plus one | Lowest key that works |
|---|--:|--:|
| All 2,000 documents | 1,878,918 B | 1,843,103 B |
| A typical open document | 15,394 B | 14,411 B |

That is less than expected. People who type at the same speed advance their clocks in step, so the clock jumps mostly at
pastes. It stays, because it is a few lines and helps most on the busiest documents.

## Thin documents

Dropping a gap's markers changes no visible place if the gap's lowest key stays: the scan passes the whole gap just when
it passes that. The first version kept the character with that key as an ordinary marker. The fuzzer found what was wrong:
an insert could then be anchored *at* it, and its scan needed the keys of the dropped markers on its right. Now it lends
its key and otherwise counts as missing.
