# A processor for the simulator

**The problem.** A simulated turn took no time, so no seed could find a peer that is slow and thereby makes itself slower. Each such collapse was found on real peers, and could not be replayed.

## What to count

| Option | |
|---|---|
| Time each poll | It would not replay. |
| Count allocations, which the lab does already | Coding allocates next to nothing, builds differ, and a peer could not ration its own work by it. |
| A counter in `Env` | Most of the work is in the text engine and the coders, which have no `Env`. Some hundred callers would each have to estimate what they cause, and a new one would forget. |
| **A counter for each thread, charged where the work is done** | Chosen. About 25 lines charge it, such as the one that applies an edit. It is state outside the peer, but only differences within one call are used. |

## The weights

A release build noted its thread's processor time beside the counts, for each call into a peer: `smoke`, `blackout-short`, `short/return`, `short/peak`, and the first 50 real seconds of `week-away-quick`, `hub-of-93`
and eight peers that type into ten documents. The machine had a load of about 55 on 32 cores. A least-squares fit with no negative weight gave:

| Run | Measured, s | Fitted, s |
|---|--:|--:|
| `smoke` | 3.1 | 2.2 |
| `blackout-short` | 17.6 | 15.2 |
| `short/return` | 5.3 | 6.0 |
| `short/peak` | 21.4 | 16.9 |
| `week-away-quick` | 10.5 | 7.9 |
| `hub-of-93` | 15.9 | 14.8 |
| Ten documents | 31.1 | 20.9 |

Single turns of over 12 ms fit worse. In four runs the median one was counted at 0.6 to 1.0 of its time, and in the others at 0.1 to 0.3.
Kinds that always come together cannot be told apart, so the fit gave predicting and reading a change nothing. Those were given a share of their companions' weights.
A turn, a packet and a request were raised by a guess at the driver's part, which the simulator does not run.

**A wrong guess:** 200 ns for a step of seals. It is about 55.

## The fuzzer

`fuzz --loads` has found nothing in its first 22 seeds. Two faults were planted:

| Planted | Outcome |
|---|---|
| A peer that puts hearing off drops those links | Four seeds passed. Only one came to that, once, so the seeds are too mild for it. |
| A document with over 20 seals is reviewed four times a second, for ever | Seed 102 fails with a `busy_at_rest` of 1.0, and passes without the fault. Three others were stopped unfinished. |
