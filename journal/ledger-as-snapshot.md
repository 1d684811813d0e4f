# The ledger is Raft's snapshot, and Raft has no clock

## The problem

Small fleets put voters on links of 35 kbit/s with round trips of 1.4 s, and an idle site may spend 5 MB a day on
everything. Raft as usually run has heartbeats, a log to trim, and snapshots to send. Meanwhile the ledger reaches every
peer by another road, so a voter often reads an entry's effect before Raft delivers the entry.

## Options

These were compared on paper. Only the last of each list was built.

**For the two roads:** keep a second copy of the ledger for Raft; or skip entries that the ledger has read, and send
snapshots for the rest; or let the ledger carry its Raft position and its voters, which makes it a snapshot. With the
third, the log holds only undecided entries, usually none. There is no trimming policy, no snapshot on the wire and no
learner, and commits need no message of their own.

**For noticing a lost leader:** heartbeats every 5 s would elect in time, but at about 400 bytes an exchange with
acknowledgements and headers, four followers cost the leader's site some 28 MB a day. Every 60 s is 2.3 MB, and too
slow. Or no heartbeats: use the tree's knowledge of who is in contact, and ask after the leader only when there is work.
We never tick the library, which also removes its one use of unseeded randomness.

## Numbers (simulated)

An idle voter sends under 100 bytes of council messages an hour, before headers. A lost leader is replaced in a median
of 6.9 s (worst of 100: 9.2 s) when the tree notices at once, and 21.3 s (49.2 s) when it never does.

For 600 peers, with a fifth of the sites out at a time and 2% of rows late, the table and the rest of an update take a
mean of 193 bytes besides the cuts. The worst was 682 bytes, with nearly every site out since a different time.

## What went wrong

- **The leader lost its place.** After a refusal, Raft backs up through its log to find where a follower agrees. Ours is
  trimmed at once, so it backed into nothing and waited for a snapshot that never comes (harness seed 5397). A
  heartbeat's answer says what the follower has committed, and now always counts as an acknowledgement of that much.
- **Leaders undid each other's work.** A voter gives up its seat before it is removed, and if it led, its successor does
  not know why. One put it back at once, for ever (harness seed 1282); another dropped the voter that had been added to
  take over (fuzz seed 815). A new leader now makes no change by choice for 5 s, in which the petition reaches it.
- **The harness cried fork.** Its oracle took any ledger that first appeared below the newest for a fork. A leader can
  pass several entries in one turn, and a follower stop between them. It now checks such a ledger against both
  neighbours.
