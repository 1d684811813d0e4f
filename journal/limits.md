# Limits that honest peers met

## The problem

Six faults, all found by people who read the code for its constants and then built a fleet to reach one.

| Seen | Cause |
|---|---|
| A removed ship had two hours of contact at 24 kbit/s, and never returned (`scenarios/worn.toml`). | After 6,000 starts its ledger update took longer to cross than an offer takes to ripen. It took the next offer, 700 times. |
| A ship that was removed while catching up on 12,000 documents never returned. | Its subscription was over a guest's 1 MiB. The link was dropped as garbage before it had read of its removal. |
| A ship cleared a file while the shore deleted every other character. It then called its disk damaged, again and again. | Issued again, its delete named 1.5 million scraps. The journal's writer had no limit, and its reader had 16 MiB. |
| One faulty change of 16 MiB did the same to everyone. | The link's decoder limited each text, and the journal's reader the whole change. |
| A key with no ticket held a peer up for minutes. | Everything was decoded, even when ignored, "to keep the codecs in step". |
| One character made a document unwritable for ever. | Its clock was the highest there is, and an insert needs a higher one. |

## Why 100,000 seeds and 340 outside runs missed them

- **We had shrunk the thresholds, and not the limits.** Thresholds decide what things cost, so the fuzzer had tiny ones. Limits were
  constants that "nothing reaches", and a seed writes a few hundred characters into three documents with short names.
- **No message took time to cross.** The fuzzer's links were 352 kbit/s at worst, and a ledger update was a packet. Every timer in
  the overlay had only ever raced against a round trip.
- **Nothing aged.** A seed restarted peers a dozen times. The four-week season had the days, but few starts. The outside check ran for minutes.
- **Each fault needs two things at once**: age *and* a thin link *and* a removal unheard of. Scenarios took one extreme at a time. Even
  with each ingredient drawn by itself, the new fuzzer met the scraps once in 1,500 seeds. It now has a move for each combination.
- **Our attackers were random.** Noise dies in the first decoder. A costly message or an absurd clock is well formed, and we
  only asked that nothing panic, never what it cost or whether anyone could still type.
- **The two ends of a format were tested together,** on what the test's writer made. Nobody asked which writers there were. There are
  three: a client's request, a re-issue and a neighbour. Only the first had a check, with "half the limit left" for the second, which was a guess.

## Transfers

| Option | |
|---|---|
| Ignore offers from a newer epoch while attached | Mends `worn` alone. A guest's impatience, a better hub and a lost probe each cut a transfer short too. |
| Resume by content, on any link | The next parent has another cut, and so other bytes, whenever anyone is typing. It needs cuts and deltas in parts that mean something alone. Not built, but see [below](#going-on-with-a-base). |
| **Stay while a transfer is under way, and wait longer the more has been lost** | Chosen. It needs no message, and costs nothing when nothing is long. |

Simulated, one run each. The ship's `return_to_reported`:

| `worn.toml` | Before | After |
|---|--:|--:|
| As it is, 24 kbit/s | never | 86 s |
| At 4 kbit/s | not run | 7.5 min |
| Five aboard, with 3% loss | not run | 3.1 min |

An empty ship fetched two million characters at 8 kbit/s, from hubs that stalled for up to 70 s every five minutes. 99% of edits showed
within 14.5 min before, and 6.0 min after (simulated, one run each). Where only the ship's own link stalled or lost packets, nothing changed.

Looking for siblings gave three more. A guest was also sent away once 2 MiB was queued for it, which a ledger reaches with age. Repeats of the
council's messages could queue 512 KiB, which is half an hour at 2 kbit/s; a link now counts as swamped at 30 s. And every claim in the fleet makes
a hub subscribe again, and ignore the paste that a ship has spent minutes sending. We could have taught the hub which changes a claim cannot
touch, but that is the heart of the safety argument. It keeps the ignored change instead, and the new feed says "that again", which decides nothing.

*A wrong guess:* we expected claims to keep a paste out for ever. They cannot, quite: the ship's row waits behind its paste, so nothing new dies
meanwhile. The test needs six castaways whose edits had died before.

## Going on with a base

Staying was not enough. A laptop that wakes subscribes afresh, so that nothing old passes for fresh, and that threw away the base
that was arriving. So did any restart. In the simulator a base of five minutes never reached a laptop that was on for two at a time.

| Option | |
|---|---|
| After a sleep, subscribe only once the base has come | Mends sleep alone. |
| Carry the transfer over to the new feed | Mends claims too, but no restart, and a feed must take up another's state. |
| The receiver keeps the bytes, and resumes if the new base has the same hash | One keystroke overnight changes all the bytes. |
| **That, and the sender keeps the base that it was sending** | Chosen. It is one mechanism for sleep, claims, new links and the receiver's restarts. |

The old base is as safe as one that was long under way: it holds only a cut, which cannot die. A document that was given up or
written off is the exception, so the sender checks for those. Only bases of over 128 KiB on thin links are kept, which costs 18 bytes on the link
and one more write of each.

## Messages

Cutting subscriptions and ledger updates into parts would have kept the limit of 17 MiB, and bounded nothing, since the receiver must hold the
parts. So the limit is now above anything that a sender could hold, and the assertion is gone. What matters is who is sending.

For an untrusted key we first meant to refuse long messages. But a revoked ship does not know that it is one, and sends its subscription
like any member: it would have been locked out of the news, just as the removed one was. So all after its first 4 KiB is acknowledged and
thrown away. The tree's news was a second way in: four bytes name 65,536 peers, and each was put in a set.

For places, we considered letting the oldest stranger give way. An attacker takes each freed place within a millisecond, and a newcomer
needs a round trip. Only proof in the first packet helps, so a join now carries the ticket, and each kind of guest has its own places.

## Changes

| Option for the delete in scraps | |
|---|---|
| Name the purged characters too, as the original did | Peers that have purged and peers that have not would record different second deletes, and their deltas would not fit. |
| Split it | A delete has one id, and a re-issue keeps its ids. |
| Refuse it at the re-issue | Keeps promise 4, but hands back a delete weeks later for no reason that its author can see. |
| **No limit on disk; one limit on links; a request is weighed at its worst** | Chosen. At worst every other character is left. It costs a `too-large` for one request that deletes over 22 million characters. |

The limit is on memory, and is counted alike for plain and coded batches. Had they differed, a relay could take a change that its children
refuse. A batch could unpack to 2 GiB, and now to 256 MiB. A delta could unpack to 256 GiB, and now to 1 GiB, which is 16 million steps at a
cautious 64 bytes each. A heavier one goes as an image. That is about four times the bytes, and comes after the preview. The other way was
to pad the delta, as we do for small dense ones, but that sends zeros where an image sends something of use.

## Clocks

| Option | |
|---|---|
| A lower fixed limit | A clock right at it does the same harm. |
| At most so far above the document's own clock | That depends on what a peer has received, and changes are journalled unread. Peers would disagree. |
| A limit that rises with the wall clock | Those are wrong by weeks. |
| **A limit that rises with the ledger** | Chosen. A receiver has read as far as its sender, so all agree. The worst that a liar can do is to stop inserts in one document until the next entry, which its own change brings about. |

## The fuzzer

Each fault was put back, one at a time.

| Put back | Seeds that fail |
|---|--:|
| A guest's message has a limit | 59 of 300 |
| A batch does not end early | 13 of 40 |
| A heavy delta is sent as it is | 8 of 40 |
| A request is weighed as it is, not at its worst | 2 of 600 |
| Offers are taken during a transfer | 1 of 600 |

It forges nothing, so strangers and clocks have only scripted tests. A seed with 2,000 restarts takes over a hundred times as long as another,
so one in a thousand has them.

## What is left

A base that takes longer to cross than its *sender* stays on may never arrive, and nor does one change or ledger update that outlasts either end.
The largest paste takes 50 minutes at 22 kbit/s. And a trusted key can still
make its neighbour decode thousands of large cuts. An honest subscription has one for each checkpoint that passed while it was catching up, so there
is no number to refuse at, until cuts no longer grow with age.
