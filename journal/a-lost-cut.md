# A cut that no disk holds

## The problem

A cut is what a majority of the voters hold, and it never goes back. In `two-lost-disks.toml` both voters of a fleet of two
lose their disks, fifteen minutes apart, on a link too thin to finish catching up in between. The ledger survives and the
edits do not. The documents said that editing would go on. In fact one peer stayed `joining` and turned away 5,080 edits,
and the other stayed `rejoining` and kept 16,000 stranded, because issuing them again needs the stable checkpoint.
`restore-council` refused, since the peer did not hold the cut. The only way out was to export and found a new fleet.

## Options

1. **Take the cut back** to what the survivors hold. But a peer does not know which ids it holds: a base that came ahead
   holds "this cut, as far as it concerns this document". Every codec for cuts also counts on their growing. Not built.
2. **Let a peer simply call the checkpoint held.** Ten lines, and wrong. A ship that has the lost edits then holds the same
   checkpoint with another text, and nothing would ever show it.
3. **Do that, and shut out whoever had more**, as after a fork. Safe, but each such ship must be joined anew by hand.
4. **A new checkpoint that is defined by one peer's documents**, which everyone else must take whole. Making it stable at
   once kills all uncut changes, so the path of a returning ship does the rest: snapshots, claims, re-anchoring, reports.

We built the fourth. Its price is one transfer of every document to every peer, and a report for each edit that was in
flight. The text that a latecomer had beyond the others is handed back to its user, not merged: it is in a base, without
its changes, so there is nothing to issue again.

## Who decides

Giving up confirmed edits must not be a guess, so the automatic step waits until every peer that could ever return has said
that its links are idle and it still lacks the cut. One laptop in a drawer stops that, and then it takes an operator.

Our first plan had `restore-council` write the cut off whenever it began a new council. But the commonest restoration is
after a fire ashore while ships are away, and a ship may have the very edits. So it gives up only the old voters, and a
second `restore-council` gives up the rest. A restoration no longer needs the cut at all. That also freed two cases that
could not catch up without a council: a removed operator, and a lone voter whose documents are all on removed ships.

## What we had wrong

- We took the 5,080 rejections for the lost cut. With the write-off there were still 4,220. The link was so thin that the
  peer never got all four documents in one contact, and a joining peer served a document only while a neighbour could be
  heard. Now it goes on with those that it has: about 500 (simulated).
- A preview cannot just become a base. It keeps stand-ins for markers, with deletes that no cut has, so one marker stayed
  for ever.
- The policy must not remove members for failing to acknowledge a lost cut, and we stopped it once all had said that they were
  starved. With the fuzzer's policy of 80 s it was quicker, and each removal and return began the wait again: 2 seeds in 3,000
  never came to rest. Now a leader that cannot acknowledge the cut itself judges nobody.
- The checker took "holds the id" for "shows the edit" in four places. It now learns from the peer that stood for the
  checkpoint what that peer had, and holds every text against exactly that.

## Why nothing had found it

It was a stated limit, so the fuzzer never took a disk that had the last copy of a cut, and the outside check waited for the
survivors to catch up before it destroyed a council. Nobody had run the case to see whether the sentence that stated the
limit was true. The fuzzer now ends some seeds with it.
