# A forgetful voter keeps its seat

## The problem

With the Raft library alone, a wiped voter and a lagging one overwrite a committed entry. The harness shows it in a few
lines (`without_voter_confirms_an_old_disk_forks_the_ledger`). The first design had each voter ask the others how far
they had seen it get, and rejoin as a learner under a new id if it turned out to be behind.

## Options

1. **Detect, then rejoin under a new id.** Not built, because on paper it stops in ordinary cases. Giving a voter a new
   id is a change of voters, which needs a majority without it: a fleet of two never gets one, nor a fleet of three with
   two wiped. A founder's copied disk looks like a restored one. And "how far have you seen me get" must be written to
   disk by every voter about every other, though followers hear only from the leader.
2. **Never detect; recover in place after every start.** Ask for the others' terms and log ends, and vote as if holding
   the best of them. The same code serves a restart, an old disk, an empty disk, a new seat and the founding.

We built the second. Its price is one election for each restart of a voter: a median of 9.5 s and at worst 26.7 s until
the next leader, in 200 simulated runs on slow links. Editing does not wait for that.

One round of questions is not enough. The voter's old acknowledgement may still be on its way, or already counted, while
the entry reaches a witness only after that has answered. Hence the second round, which moves the witnesses to a new
term.

## How long to wait for doubtful witnesses

When a whole council restarts, every witness may have an old disk too. We ran 2,000 harness seeds with any number of
disks lost at once, which is more than is promised, and three settings for how long a voter holds out for the last
voters before it goes by the doubtful ones:

| Patience | Forks | Never recovered |
|---|--:|--:|
| none | 4 | 0 |
| 60 s | 3 | 0 |
| for ever | 3 | 10 |

The three forks that no patience prevents were in fleets of two and three. So the measured gain is one seed in 2,000,
which is thin evidence. We kept 60 s because it costs time only when a voter is missing just as the rest restart. With
one disk lost at a time, 12,200 seeds showed no fork.

## What went wrong

- **Floors were passed on.** A witness first reported its own floor as its log's end. A floor can come from an entry
  that was never committed, on a disk since lost. Two voters then kept giving it back to each other, and nobody could be
  elected (harness seed 141). Now a witness reports only its real log, and counts as doubtful while below its floor.
- **A council of one has no majority to overlap.** We had thought this touched only fleets of one. But every fleet that
  grows from `init` was once such a council, and the fuzzer restored the founder to that time: it elected itself and
  forked at once (seed 545). A lone voter now waits for every member, and for any contact that its roster lacks.
- **Waiting for removed peers too was a deadlock.** They cannot reach the council until it readmits them. So a peer
  whose old disk says that it is the last member, or the only voter by an operator's choice, still goes on after a
  minute, and forks if it was cut off (fuzz seed 1160). No rule can tell that disk from a current one.
  For a while the fuzzer did not restore such disks. [The backup of a lone voter](lone-voters-backup.md) takes it from there.
- **A lone voter acted on a decision before it was on disk.** It acknowledged its own checkpoint in the commit that also
  saved it. Nothing left the peer, but after a crash the same index named another cut, and the checker had seen both
  (fuzz seeds 4522, 7679 and 9149). A peer now commits what its council has decided before it reads it.
- **Three voters are fragile.** A restart needs both others, so a fleet of three with one peer lost for good could never
  remove it after the next restart. Absent voters are therefore dropped even when nobody can replace them, down to two.
