# A checker that can fail, and a fuzzer that gets there

**The problem.** Peers that agree can agree on a wrong text, and a fuzzer that passes may never have come near the danger.

## Judge at the end, with a replica that sorts

A replica that follows the run would have to be shared by all threads, in causal order, and take edits back out as peers
do. That is the protocol's logic again. Instead each peer's record is only written, and the judging is done afterwards,
one document at a time. Then any set of changes can be built from nothing: sort the inserts by key, and each goes
straight after its anchor. Withdrawing is leaving a change out, and a re-issue is picking another version. Changes wait
as bytes, so 70 million fit. Judging all of `churn`, 626,380 edits, took about ten seconds on one core.

## The first fuzzer was too fair

We measured it by dropping one rule at a time, and counting the seeds that then fail.

| Rule dropped | Storms, of 150 seeds | With squalls, of 300 |
|---|--:|--:|
| `steady-clock` | 143 | |
| `sync-first` | 108 | |
| `hold-before-purge` | 5 | |
| `visible-anchor` | 3 | |
| `voter-confirms` | 2 | |
| `dependents-die` | 0 | 17 |
| `claims-remembered` | 0 | 4 |
| `ledger-first` | 0 | 2 |
| `fresh-claim` | 0 | 1 |
| `barrier`, `fresh-votes` | 0 | 0 |

Storms had looked thorough: 82 of 200 seeds re-anchored edits. But a battered council decides little, and the courtesies
keep members' edits alive, so the races around dying edits almost never ran. Squalls keep the council well and move only
the ships. `barrier` has a script instead. Its first version passed without the rule, because a document that nobody
watches applies its journal before it purges.

Waiting out the 48 hours after a removal on virtual time was the first plan. Two such seeds took over 15 s of a run in
which most took 40 ms. So the wait became part of the fleet's policy, and the fuzzer sets it to zero.

## What it found

- Peers that were removed unawares, but were a majority of their own old roster, never looked for the fleet again.
- A peer with an old ledger would not believe a contact that had joined since.
- The old disk of a lone voter forked the ledger.
- A restored disk that had missed a return made no reports for it.
- A return and the next removal in one ledger entry left that removal's edits unreported: about one seed in 4,000.
- Two voters traded the seat for ever, because the policy found the leader silent: one seed in 100,000.
- A peer whose roster showed every present member as removed never asked any of them.
- A joining peer polled without pause. No promise covers that; the fuzzer's own profile gave it away. It is now a check.

## Where the checker was wrong

- It believed the witnesses of a commit that failed. A lone voter can decide a checkpoint in such a commit, and another
  under the same number after its restart. Now the next start says whether the commit landed.
- It wanted a report for an edit saved before a removal and only retried during it. It now goes by when the edit was made,
  and also wants one for every edit that only its author had on returning.
- It compared an edit with the next read, but other changes may follow in the same commit. It now compares at the edit's
  own change, and holds the read against all of them.
- It counted an edit as lacked by the fleet when the reader of its author's return had got it in that same commit.

Once we blamed the checker wrongly. A delete on an old `base` did nothing, because its character had been withdrawn and
had come back. We called that new text, and excused it. But the user's delete was lost, so the peer now refuses such a
base, and the excuse is gone.

## What a seed costs

By 28d556f a seed took 155 ms of processor time, and half of that was the looks after each poll. Most polls change nothing, yet each had the checker
compare all that the peer holds with all that had ever arrived, work out afresh which edits to ask `reach` about, and lock the disk a dozen times.
The checker now keeps those answers until their inputs change, and still asks the peer the same questions. 500 seeds took 59 s where they had taken 84, with the
same output. A build for the native processor with a profile of 120 seeds took 41 s, where a plain release of the old code took 72.
