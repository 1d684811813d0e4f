# Backlogs on a starved peer

## The problem

In `three-days-small.toml` at 29b24160 the returning vessel was owed 3,968 documents, and got 60 in its first real minute. Its link was nearly idle. The hub took 20 turns a second, and spent 78% of them on reviews of seals.

[A turn has one allowance](one-allowance-for-a-turn.md), and a child's backlog gets what is left of its first 5 ms, or else one step. That suits a rush of seconds. But on a starved hub nothing is ever left, and turns are few.
A document takes about three steps, and the changes that are deferred for the documents which have already come can take that one step too.

## Options

`scenarios/starved-return.toml` has five real peers on a clock of 150. The builds had assertions on, and the machine a load of 55 to 80 on 32 cores. These are all the runs, and their seeds differ.

| Option | Real seconds from the vessel's return until it is a member |
|---|---|
| As it was | Over 110, with seed 3. The load ends after 48, and the run failed. |
| After a review, the next waits until the backlog has had three times its work | 21 with seed 3, where the hub did not do the sending. 66 and 68 with seed 4, so only after the load. Reviews fell to 12% of the hub's time, but saves and hearing still spent each turn. |
| **A peer that lags by two seconds begins the count again for its links, with twice the marks** | Under 23 with seed 4, all from the hub. That build went by the worst lag of any link. We then made it the peer's own, so that one slow child changes nothing for a sound hub. |
| The same, as it now stands, while the machine's load was 95 to 130 | **Over 116 with seed 4, and the run failed.** The hub sent about 20 documents a second throughout, and some 1,000 were left. At first it did not answer `status` within 5 s. |

So the backlog now moves, but one good run and one bad do not show that it is enough, nor that the peer's own lag serves as well as the worst.

The rule needs no state, and a peer that keeps time never meets it. A starved one's turns are longer by up to 10 ms of counted work, or 80 towards its parent and on fast links.

**A wrong guess: that reviews should have a share of real time.** Their budget assumes an ordinary processor, so we paused them for four times as long as each had taken, while edits came.
Eight simulated peers with a five-hundredth of a core each then had a `delay_p99` of 3.1 minutes, where it had been 27 s, in one run each. Steps on seals rose by three quarters. We think that reviews are what keeps a key's own work on seals small.

## Why the simulator did not show it

A vessel of five laptops with 37,000 edits came home there in eight minutes, with a hundred-and-fiftieth of a core for each peer. Fleets with a slow hub and many conflicts varied more between seeds than between builds.
There a turn's counted work is all that takes time, so a review of under 5 ms leaves room for a hundred small documents. So `make test` has only the rule itself, and the scenario must be run on real peers.
