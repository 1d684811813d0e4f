# Why 100,000 seeds and 340 outside runs missed the known faults

**The problem.** At `9923177` the fuzzer passed 100,000 seeds, and the outside check 340 runs with 3.6 million edits. People
who then used the program by hand found dozens of faults, some in a minute. More runs would not have found them. This file is
about the lab's checker and the outside check: what they did not ask, and what they let pass.

## Five causes

| Cause | What it hid | Now |
|---|---|---|
| **They judged after the happy ending.** Every run healed all faults and waited for cleanup. Whatever waited for a silent member was done by then. | Refusals and deliveries that waited for cleanup. | Half of the runs are judged while one member is still away. |
| **They checked an answer one way.** `moved` needed a reason, and `exact` needed none. So a program that always said `exact` passed. | `exact` for an edit to a deleted line. | `exact` is refuted from what the peers ashore had shown. |
| **An excuse was as wide as the fault.** A peer that set its data aside counted as a lost disk. So the worse the rescue, the more was excused. And bits flipped only while all were in contact, when a disk holds nothing of its own. The fuzzer damaged no disk. | One bit taking 5,000 keystrokes. | Damage strikes peers that are cut off, and excuses only the edits in the damaged bytes, and only if a loss is reported. |
| **They asked what the design promised, and not what a user is told.** The lab never asked for `reach`. The outside check did, but could refute it only across a partition. Neither asked whether `status` explains a wait. | `another-site` of an edit on one disk. | The lab holds each answer against when every disk got each edit. |
| **They took the program's word for what was allowed.** A revoked peer's edit could be "in the text or refused". Both checks were written from our own documents, so a fault of the design passed as a promise kept. | A thief writing through a ship. A removed crew that stopped syncing. A dead laptop's log, erased. | Each is a story, with a rule written from what an operator wants. |

The first two combine. With everyone back, a returning ship's edits had nearly always died and been issued again, and that path
reported truly. The wrong `exact` came from the other path, which is the usual one in a real fleet.

The sharpened outside check finds the old code at once. Its run of seed 3 breaks `reports-true`, `strangers-out`, `waits-for-nobody`
and `waits-show`. The same seed was one of the three that passed in `make test`.

## Figures that flattered

A figure that leaves out its bad cases looks best when the fleet does worst.

- `return_to_reported` took a peer for home if it said `member`. One that never heard of its removal says that too, so it got 0. Now it
  must have an admission that is newer than any roster's removal of it.
- `cleanup_lag` began when a deletion's author had paths to a majority at once. Where that is rare, days did not count, and where it
  never happens the deletion was left out. We thought of counting from the edit itself, but that charges cleanup with a ship's
  outage. Now the largest group in contact stands in for the majority, and others may carry the deletion there. Where a majority is in
  contact, that is the same group.
- `destroyed` was whatever no disk had at the end, so a peer that sent nothing for an hour and then lost its disk passed. Now an edit
  is excused only until its site's backlog could have gone, and for 10 s more of path.
- A rightful `joining` was called a wrong text. That erred the other way, but a check that fails wrongly gets excuses added to it.

## `reach`

We suspected that `another-site` could be said of a change that the neighbour ignored, just after a claim, and expected a rare race.
The first run of the new check failed **513 of 3,000 seeds**. `reach` went by the link's acknowledgement, and a peer acknowledges
packets whose changes it drops. The case that we traced was no claim at all: a peer that types on while it is being removed.

| Design | Seeds that fail, of 3,000 | Cost |
|---|--:|---|
| By the link's acknowledgement | 513 | None. |
| By the cut alone | not built | No bytes, and less code. But half a minute late, and never while the council is out of reach, which is when a user asks. |
| The neighbour says which of this peer's edits it holds | 37 | One small message every 2 s, on the link of a gateway whose own user types. Chosen. |

The 37 had a second cause. A cut was taken to be elsewhere if most voters are, though the voters may have changed since it was made.
With that mended, ten of 4,000 seeds still failed, and those were the check's fault: it took `everyone` to imply another site, and a fleet may have
only one.

## Damage: trials, since a record cannot say what a byte held

A run of the outside check has a handful of damaged disks, and the claim is about every byte. So `driftline-promises damage` prepares a
ship once, and puts it back for each trial, which then takes about a second. [The distributions](runs-of-the-outside-check.md#a-damaged-ship)
are with the other runs.

- It knows no file format. Each keystroke is a character of its own, so it looks for those in the bytes that it is about to harm.
  A format that compressed them would get no excuse at all.
- The folders are put back in place. A copy would have a new birthmark, and the shore, a lone voter, would wait for an operator.
- Our first unreadable sector also failed the reads of the library that emulates power cuts, which then took the peer down. That looked
  like a fault of the peer's.

## What to take from it

Each excuse in a checker is a promise taken back, and should be as narrow as the sentence in the manual that allows it. For each answer
that the program can give, ask what would refute it. And judge in the state that users live in, which is not the one at the end.
