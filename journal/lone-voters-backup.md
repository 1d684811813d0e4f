# The backup of a lone voter

## The problem

Promise 6 had an exception. A peer restored to a time when it was the only voter elected itself and forked the ledger. The
fuzzer had found it (seeds 545 and 1160), and had then been told not to draw it. It is the likeliest restore of all: every
fleet begins as one peer, and a backup made just after `init` holds the contacts of that time too, which are none.

## What is impossible

Take a last member, and two histories. In one it restarts. In the other, peers join or return and read more of its ledger,
and then its machine is rolled back and cut off. If it sees the same bytes in both, it acts the same in both. In the first,
promise 5 makes it record checkpoints and discard markers. So in the second it forks. A fix needs evidence from outside the
bytes, or a way to mend the fork afterwards.

## Options

1. **Never decide alone after a start.** Safe, but a fleet of one would need an operator after every reboot.
2. **Mend: the restored side yields, rejoins, and issues its edits again.** Not built. By then it has folded and purged
   those edits, so they would have to be kept for ever, or be rebuilt by comparing texts, without their ids or reports.
   And whatever it had agreed meanwhile, such as a revocation, would be undone, which is a wrong answer all the same.
3. **A counter outside `data`.** It costs a second sync for each decision, and our own manual says to back up the whole
   folder, counter included.
4. **A birthmark.** Files that are put back have the old bytes, but not the old inode times, which no tool can set. A lone
   voter on a disk with another birthmark decides nothing until a newer ledger or an operator releases it.

We built the fourth, and made the rule for an unchanged disk stricter: a voter that an operator made the only one used to
go on after a minute, and now waits for every member. What is left is exactly the impossible case.

The price is one command, `restore-council`, when a peer that really is still the only voter is restored or moved. We
thought of letting a copy go on once all the peers that it knows have answered. But a copied folder does not know who
joined later, and those that it knows may all have been away since.

So that the remaining fork is never mixed in, a lone voter's terms go up by a random step, and the ledger lists where they
began. Before, two histories that differed only in checkpoints could pass for one. Links also compare terms in their
greeting, because two ledgers of equal length exchange no update.

The birthmark also helps larger councils. A trial run of 25,000 seeds, with old disks and small councils drawn far more
often than usual, forked once: both voters of an earlier council had lost their disks, and confirmed each other. That is
beyond "one disk at a time", but both could tell. A copy now counts as an empty disk does, so such a majority hears every
member first. Only a founder's first log is let off, since founders start from copies.

Three of the four forks in the next 60,000 such seeds were again two voters together, whose contacts named a later joiner.
Only a lone voter had looked at its contacts; now every voter does. Our first try asked that of new seats too, and stalled
70 seeds: a newcomer's first contacts need not all be in the roster. The fourth fork remains, and is within the
stated limit: two disks of one council at once, one of them rolled back without a trace. Those 60,000 seeds restored a lone
voter's backup 8,684 times.

## What drawing the fault again found

Each of these stalled a fleet and lost nothing. The first three could happen before.

- **Nobody passed the ledger to a peer that knew no present member** (seed 66403). Only members answered knocks. Now a
  removed peer shows its roster to one whose roster is older.
- **Two trees that each had a majority of their own roster never met.** The restored peer was all of its fleet, so it
  looked for nobody, and ignored a knock from a peer that it had removed. Now a knock says its epoch, and a root also
  knocks at removed peers, at the slow pace at which it looks for absent members (seed 12112).
- **A request to return was dropped by a host on an old disk** that did not know the guest yet, and was never repeated
  (seed 7068). A host now keeps each guest's request, and looks at it again whenever its ledger changes. That also lets in
  a newcomer whose contact had not yet read of its ticket, which the simulator used to restart.
- **Our own fix opened a race** (seed 81202 of 100,000). A member took an offer, read of its maker's removal, and was then
  welcomed by it all the same, since removed peers now take children. It believed in that parent for ever. A welcome is
  now judged by the roster as it stands.
- **The checker did not know the members of an epoch** that began and ended within one poll, and failed three sound seeds
  in 15,000. It now takes such an epoch from the history, and holds every discard against it as before.

Later runs of 100,000 seeds found two more, both because a lone voter's cut is held by nobody else:

- **A wiped lone voter agreed to remove the only peer that had the documents** (seed 84956). It had caught up with the
  ledger, and not with the cut. Now it waits for both.
- **A lone voter handed over its seat and was removed before its successor had its edits** (seeds 55087 and 72870). The
  checker saw only a missing report, but had that peer never returned, cleanup would have stopped for good. Waiting for the
  newest checkpoint before any voter leaves would slow every change of voters under load. So the ledger remembers the last
  cut that was made alone, and a voter that is not absent leaves only once another member has acknowledged that.

## A disk that can be told that it is old

One seed in some 100,000 still forked. The backup was from a council of three, so it was not the impossible case, and it came
back without a trace. A removed peer then passed it a ledger in which it was the only voter and everyone else was removed.
It trusted its birthmark, gave the removed a minute, and went on, though one of them had returned and read further.

But it had the evidence: a neighbour had brought it entries that it had decided alone, and that its log lacked. Such a voter now
counts its disk as empty. It goes on by itself if every peer answers, and otherwise waits for an operator.
