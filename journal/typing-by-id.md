# Placing the page's typing by id

**The problem.** The engine places every edit by id, and the page then guessed from the text: by a character diff after
a reconnection or a catch-up, and by as few as 12 characters of context for a closed tab's draft. On real peers a tick
for tank 2 landed on tank 1, one undo turned a colleague's "Soft snow, do not land." into "o snw, do not", and a
weekend's draft was deleted because its first piece, "# ", was found elsewhere. [The first design](page-typing.md) had
passed 100,000 histories, since no two of its test's characters were alike. [The manual](../docs/page-internals.md#how-typing-gets-to-the-peer)
has the result. All figures here are from real peers and real Chromium, except where a model is named.

## Options

| | Why, or why not |
|---|---|
| A better diff, by line first | Not built. Two lines that are the same cannot be told apart by any diff, and checklists have them. |
| Versions that outlive a restart | Not built. The peer would keep every version's history on disk, for drafts of any age. A catch-up by net change has none. |
| Edits by id, placed by the peer | Not built. The page needs every character's id all the same, since the peer is down when it matters. It also needs its own placing, to show the result. So it would be a second way to edit, and save nothing. |
| The peer tells the ids, and the page places | Chosen. Edits stay as they were. One function serves a reconnection, a catch-up and a draft, and a draft is handed in by an ordinary session. |

**What the ids cost.** `make bench-page` for the old page and the new, side by side against the same debug build, with
real-time priority at a load of about 105. Median / 99th percentile, in milliseconds:

| | Before | After |
|---|--:|--:|
| Open 1 MB | 241 / 285 | 256 / 309 |
| Work for a key, among 40 remote edits a second | 7.1 / 12.0 | 8.0 / 11.8 |
| Open 1 MB that has been edited all over, in 200,000 runs | 267 / 360 | 629 / 697 |
| Work for a key in that | 7.7 / 11.8 | 8.4 / 13.0 |

Those 200,000 runs are 5.6 MB as `"STREAM:COUNTER:LENGTH"`, which Node.js reads in 57 to 70 ms. As a table of streams
and a flat list of numbers they are 2.2 MB, and 21 ms. We kept the API's one way to write ids, since opening is within
its aim. It is the first thing to change if that slips. Only a watcher that asks is sent them.

## A neighbour that is left is not always enough

The engine's rule is to go after the nearest live character on the left. For a person that can be wrong: type ", leaks"
after "Tank 3: SHUT" while a colleague deletes that line, and it lands on tank 2's. So across a gap, typing goes only
beside a neighbour on its own line, and is otherwise listed. In the random test, whose colleague deletes and rewrites
lines on purpose, that lists one passage for every 30 edits.

## Saving once

An unanswered edit is sent again unchanged, which also settles a copy that is still on its way. Three cases needed more.

- **The ids of its text.** What was typed next stands beside characters that have no ids yet, and the answer gives only
  the edit's whole range, in which deletes take an unknown number. The page puts its deletes first, so the text has the last ids.
- **After a day** the peer may have forgotten the id while the base is still good, and a retry would double the edit. So
  `recall` only asks. After a "no", the typing goes in if nothing at all stands between its neighbours. At worst that
  brings back something that was saved and then deleted. Otherwise it is listed as perhaps saved.
- **A stale draft,** after a crash of the browser or when a tab was taken for dead. Its heir uses the ids that the tab
  would have used. A `saved` with no `change` before it shows that the tab got there first, and the rest is listed.

That last rule is why the locks need not be perfect. Where a browser has none, tabs ask each other on a broadcast channel.
We did not build the obvious heartbeat, because browsers run a hidden tab's timers as seldom as once a minute.

## Large edits

They are cut to the peer's limits, and not refused: a refused 34 MB would not fit in the browser's storage either.
Replacing 300,000 commas first took 70 s to save, in 60 edits, because the row of pieces was built twice for each.
Building it only when someone types or a change arrives made that 39 s, at a load of over 100. The rest is still
quadratic, as each edit goes through all that is left.

## The random test

`make fuzz-page` passed 2,000 runs: 125,526 edits, of which 26,638 were undos or redos, 13,833 drops of a tab's sockets,
3,378 tabs closed with a draft, and 60 kills and 20 removals that each met 100 runs. It found no fault in the new code.
So we planted some:

| Planted | Runs that failed |
|---|--:|
| Placing by 12 characters of context | 35 of 50 |
| A saved edit taken as rejected | 41 of 50 |
| Unplaced typing dropped instead of listed | 29 of 50 |
| An edit's text given its first ids instead of its last | 14 of 50 |
| The old diff, for the editor's changes after a gap | 4 of 200 |

**Wrong guess: that checklists alone would show the undo fault.** The last one at first failed in none. Tabs type characters
that are new to the run, so a diff could never take a colleague's for theirs: the first design's blind spot again.
Now the colleague also writes lines again exactly as they were. Even that caught none in 100 runs, until each run drew its
own mix of actions, the colleague took to working where the ship had just typed, and the link stayed up for longer.

The scripted test for that fault also passed on the old page at first. Its outage was so short that the link sent the
keystrokes again, and there was no catch-up. It now checks that there was one.

The random test does not mind typing that is listed though it had a place. `replica-fuzz.test.ts` does, against a model of the
peer, and `replica.test.ts` has scripted cases.

## A delete of text that is not there

After a gap, text that the user deleted may be missing because a colleague deleted it too, or because the peer has an old disk
and will get it back. Listing both would raise false alarms. Sending every id that the peer holds with each text grows with the
fleet's age. So the page names the newest id of each stream that it is deleting from or typing beside, and the peer says which it lacks.
