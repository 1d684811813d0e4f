# A newcomer reads before it is admitted

## The problem

In `sleepy.toml`, six camps shut their laptops at night, each at its own hour. A newcomer who came in the east's morning waited 4.6 hours for the voters in the
west to wake, beside a laptop that had everything. All of the slowest hundredth were newcomers' waits. It needed the council twice: for its ticket, and for its
admission. The floor is a catch-up on the site's own network, and one round trip to whoever can say that the ticket is good.

A used ticket must still get nothing. That is the hard part: two places that cannot reach each other cannot both keep count of one ticket's uses.

## Options

Only the last was built. The others fail for a reason that needs no figure.

| Option | |
|---|---|
| Any member serves a ticket that its ledger lists | A ship that has not heard would serve a used one, to any number of keys. |
| The inviter vouches for any ticket of its own | This was the plan. But the council may have admitted someone on it while the inviter was cut off, and the inviter cannot tell that from a first use. |
| The same, and the council admits only those whom the inviter has vouched for | Sound. But a ticket would no longer work once its inviter is switched off or retired, which is the usual case. |
| A signed voucher, which the newcomer shows to anyone | It outlives a refusal, and nobody can take it back from a key that the roster lacks. |
| The inviter feeds the newcomer itself | No new message, but the whole library would cross two satellite links to a laptop whose shipmate has it. |
| **One keeper at a time. A ticket is its inviter's until it first leaves for the council, and the host asks the inviter** | Chosen. |

## What was built

- An invitation that has not been sent to any leader after 20 s without a quorum is taken back from the council, saved, and answered (`peer/inviting.rs`). Its ticket names the inviter.
- A host whose ledger lacks such a ticket asks the inviter by a routed message, at most once a second (`peer/vouching.rs`). The inviter writes down the key, and says yes.
  Documents then pass one way, on that link only. The host asks again at every change of the ledger.
- With a quorum, the ticket and its newcomers go to the council in one batch. In two batches, a second holder who was waiting beside a voter could get in between.
- After a start the inviter vouches for no new key. Its disk may be a backup from before a use, and a rollback need leave no sign.
- A newcomer cannot write until it is admitted, since its streams need its number. If cleanup passed it by before that, it also waits until it has caught up,
  or a member that was never removed would have its edits issued again.

## Figures

`driftline-lab run scenarios/sleepy.toml`, simulated, one run each:

| | Before | After |
|---|--:|--:|
| `delay_p99` | 4.6 h | 6.2 s |
| The same, of the pairs that waited for a newcomer to join | 4.6 h | 4.5 s |
| Edits rejected, on newcomers that were not yet admitted | 1,360 | 68 |

The last row is no gain. A run of typing now ends at its first rejected edit, and counts once, where one that could not open its document counts 20.
Nearly all of the slowest hundredth now follows a laptop's start in the morning, at 7 s. The goal of 3 s would need that to be quicker.

## What is left

- A ticket that the council has issued still needs the council. An operator in reach can make another.
- If a quorum is in contact but decides nothing, as on copies of the voters' disks, no ticket is issued.
- The newcomer's status says that it waits for the council, which is true, but not that it can read.
