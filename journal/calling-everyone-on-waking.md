# Calling everyone on waking: not adopted

## The problem

In `sleepy`, six camps shut their laptops at night. One that wakes takes three round trips to have the text: solicit, join, subscribe. A parent that the plan did not choose adds 2 s.
The aim was a `delay_p99` of 4.5 s.

## What was tried

Each applies only to an unmetered peer with no parent, in a fleet of at most eight sites.

| | Change |
|---|---|
| A | It solicits every member at once. |
| B | Each solicitation carries [an early join](an-early-join.md). It keeps the first welcome, and resets the other links. |
| C | A parent grants that join although it is unsettled or behind. |
| D | For five seconds it does not move to a better place in the same tree. |
| E | It waits 0.3 s for a planned parent, and not 2 s. |

Simulated, the whole scenario, one run each, on 5d386a62:

| | `delay_p99` | Median wait of one that wakes | MB a day |
|---|--:|--:|--:|
| None | 6.0 s | 4.5 s | 5.32 |
| B | 7.6 s | 3.1 s | 5.33 |
| A, E | 6.7 s | 4.6 s | 6.01 |
| A, B, D | 7.0 s | 3.1 s | 5.84 |
| A, B, C, D | 4.7 s | 2.4 s | 5.94 |

## The decision

Only all four together gain at the tail, and they still miss the aim. They cost 12% more bytes, before the handshakes that the simulator leaves out, and they give up the rule that a peer avoids a parent which is behind.
They would also change how every small fleet forms its tree, and have had no fuzzing on this code. So none is in.

We had guessed that calling everyone was the gain, and the early join a refinement. It is the other way round for the median, and the tail needs C. Why B alone makes the tail worse is not traced.
