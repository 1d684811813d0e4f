# A tree that fits the load

All figures are simulated, one run each.

## The problem

Every relay without a fast link had six children. In `mesh.toml` the load is 6.5 kB/s, or 9.5 with headers and parities, and an uplink carries 32.
A trace showed the root and its relays sending all that they could, 5.2 to 6.7 kB/s to each child, and 24 uplinks idle. `delay_p99` was 13 minutes.
In `no-hubs.toml` the same six were too few: the load would have allowed twelve, and two hops less.

## Options

| | `mesh` | |
|---|--:|---|
| Six children | 13 min | |
| **As few layers as the load allows**, with a quarter to spare | 8.7 s | Two children, eight hops |
| The same, planning for three quarters of the load | 42 s | Three children, six hops, 85% of each relay's uplink |
| Several trees, each with some of the documents | not built | Two hops, if each site relayed a share |
| Each relay sheds children when it is full | not built | |

Both of those were ten minutes of the scenario. The loser is one line of `plan.rs`, and was not committed. Once it had settled it was the
better by half a second: 7.5 to 8.2 s in each minute. But it began with five children, which looked just enough, and took three minutes to recover.
A tree that is too deep costs a few hops, and one that is too shallow costs minutes. So the load rises at once and falls slowly.

Several trees would use the leaves' uplinks, and are the only way to the goal of 6 s. But a feed says which checkpoint its receiver holds, for all
documents at once, and cleanup, the ledger and routing all rest on there being one parent. Every site would also pay for a keepalive and headers in each tree.

Shedding needs no word from the root. But whoever is shed must search at 1.4 s a step, and nothing keeps the result shallow. We kept a little of it, for
failures: a full relay names a child to try, and one with too many children sends away those that the plan has elsewhere.

## The survey

Only the root sees every edit and knows who is in contact, so it announces the load and who is away, and all derive the same plan. That is news and not an entry
in the ledger, since the part of a split fleet that has no council needs it most.

A new plan moves nearly everyone, at about 1.5 s each. So a site that has come back stays a leaf unless the fleet gains by it, and the root stays the root among its equals.

## When many fail at once

The hubs' own edits were traced in a smaller form of `rough`, and their figures are medians.

| Traced | Cost | Now |
|---|--:|---|
| With all hubs gone, a site asked its other hubs one by one, and its place without them last. | 16 s | It asks all after a round trip: 5.6 s. |
| A ship whose hub died during its stall was asking its spare only every 10 s. | 9 s | Every ten probes. |
| A hub that came back knew no site to ask but hubs, and then hung beneath a busy relay for a minute. | 7.5 s to attach | 2.1 s, to a leaf. The fleet moves to it once it has caught up, some 15 s later. |
| Its own edits reached most sites after 11.5 s. A live batch was one message, which each relay read only when it was whole. | 1.6 s | Batches are cut into pieces. |
| A root had no measure of which documents are busy, so it sent the smallest first. | 2.3 s | It counts what comes from other sites. |
| In `motley.toml` two towns carry everyone, and are no hubs. When both were out, 36 sites took the next in rank, on 176 kbit/s. | 41 s | Any few sites that are twice as fast as the rest have a plan for their loss. |
| In `split-without-hubs.toml` the smaller part found each other by blind search. | over 40 s | Those with children ask each site once: 15 s. |

The last was found only because we wrote a scenario of another shape, and the one before it was a fault of the first version of this plan.

## Results and floors

| | Before | At 60c5fc3 | Must | Goal | Floor |
|---|--:|--:|--:|--:|--:|
| `mesh`, `delay_p99` | 13 min | 8.6 s | 15 s | 6 s | 5.6 s |
| `no-hubs`, `steady_p99` | 9.2 s | 6.2 s | 7 s | 4 s | 2.8 s |
| `rough`, `delay_p99` | 16 s | 7.3 s | 8 s | 4 s | 4.2 s |

`dark-hubs` went from 8.9 to 5.1 s, `motley` from 21 to 10 s, and `peak-short` from about 2.15 to 1.96 s, at 3.48 bytes an edit. `split-without-hubs` takes 14 s.
These figures include the [two channels](priority.md) and the [early join](an-early-join.md).

**All three goals are missed.** The floors are for one tree:

- **`mesh`.** With two children a relay, 30 sites take eight hops of 0.7 s. Each hop also waits for a batch, and for pastes of up to 4 kB, and loses 2% of its packets.
  With any number of trees the floor is 1.3 s: one hop, and five doublings of a paste.
- **`no-hubs`.** No uplink feeds 119 sites, so most pairs take four hops. A relay's stall takes 4.5 s to mend and a round trip more to catch up from, and the scenario fails the root, and eight relays at once.
- **`rough`.** A hundredth of the pairs are the hubs' own edits from their outage, and as many more wait for the hubs to catch up. A hub attaches in two round trips of 0.8 s, and its edits then take 0.4 s and three
  thin hops. What is left is the root's uplink, which sends them to eight relays beside the live edits.

Everyone could move to a hub the moment it is back, and have its edits a second later. But each would also send it all that it has missed, 450 kB from each of 58 sites in `rough`, and far more after a night.

## A site that is told no rate

Its sessions measure only the thin links at their other ends. So it sends the train that checks a hub, and makes that longer while it is too short to tell.
Filler that never sets out, to a site that cannot be reached, would make any link look fast, so each lot now needs an answer. We do not record that such a site is
*slow*: three trains would hold up a link of 2 kbit/s for 20 s, and each finding is an entry in the ledger.

## Wrong guesses

- That a median of 14 s measures the load. Catching up after a failure passed for one, the tree grew deeper, and the moves passed for more. Now eight samples in nine must agree.
- That a parent need tell a child of the survey only when that changes. A branch that is cut off makes its own, and its link to the parent outlasts the outage. A site then swung between two
  parents for ever, each with another plan, in 7 seeds of 283,500. It is an invariant now.
- That a site should not move until it has caught up. After a split that is just when it should, since its planned parent has an uplink to spare.
- That solicitations into a dead link cost nothing. On `short-passes.toml` they added a third to the bytes. They are paced by the link's probes now.
- That the old figures showed a wide tree to have the worse tail. They showed that its orphans had nowhere to go.

## Unequal uplinks

The plan gave no child more than half of the *median* uplink, so that an ordinary relay has two children. Where uplinks differ, the load can be more than that, and the faster third could still carry it. They were then given more children than they could feed.
The limit is now half of the upper quartile, hubs aside. A fleet of equal links has the same plan as before.

`unequal-links.toml` has uplinks of 88 to 1,056 kbit/s, three heavy writers, and a load that takes 42% of all uplinks. Four minutes of it, simulated, with authors kept from sealing, one run each:

| Half of | `delay_p99` | `all_p99` |
|---|--:|--:|
| The median | 32 s | 5.2 min |
| **The upper quartile** | 9.3 s | 27 s |

Several trees were again not built. With unequal links, the relays of one tree have most of all the uplinks anyway. With equal ones, as in `mesh`, half stay idle.

## Narrowing in one step

`mesh` took 9.0 s, and we had put all of that down to its eight hops. But its first 15 minutes alone, with one peer a site, took 14.1 s, and sites were behind for the first 140 s.
The root announced the second lowest of nine samples, and where people paste that is little over half of the load. So the tree narrowed in several steps, and each moved nearly everyone.

| Change | By itself |
|---|---|
| A load that has more than doubled is announced at its usual sample. What the root receives counts 1.5 times, for headers and parities, and not 1.33. | Not run apart |
| The last layer of a deep tree goes beneath one child of the root, if it fits. The longest way then has seven hops. | 14.1 to 13.4 s, in that short form |

With both, the whole of `mesh` takes **8.3 s, and still misses 8**. Its slowest pair takes 15 s, where the short form's took 46. Shorter waits for a batch at each relay might give the rest, for more packets. That was not tried.
