# Parcels

**Problem.** A camp with no IP link had only `export` and `import`. Those credit every line to the importer, and double it once a link comes.
An [earlier try](sticks.md) ran a whole member on the stick. That could not go by mail, and could not bring a removed camp back.

**Invariant.** Parcels may be lost, repeated, reordered, cut short or crossed with a live link, and every edit still takes effect once.

## The design

The writer leaves out what the site last said that it holds. For each document it names what the news rests on: a checkpoint, and the last id of each stream that it left out.
The reader checks that against its own disk, and then makes the calls that a link makes: `Council::learn`, `read_ledger`, `Installing`, `Documents::receive`, `hold_as_told` and `Recovery::merge`.
So all that either end remembers only saves bytes, and can be lost.

The options below were weighed by argument. Only the chosen ones were built, so the others have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is in a parcel? | Messages of its own, in Protocol Buffers (`prost`). | A recording of a link. Its coders lean on all earlier messages, so no part would stand alone. |
| How is a cut written? | Its growth since an older cut, and a digest. Cuts only grow, so any cut of the reader's between the two completes it. | A difference by rank takes about ten bits a stream, against six bytes. But it needs one exact cut, which a reader that has had other parcels no longer has. |
| How does the reader come to hold a checkpoint? | The writer lists the documents that have changed. The reader holds the least of their levels. | "After all parts of this pack". With a third lost, ten parts all arrive 1.7% of the time. |
| A document that is larger than a parcel? | The writer keeps the compressed bundle, and sends the ranges that are not acknowledged. Later packs count on it. | Coding it afresh for each pack. Its bytes then differ, and the pieces of two packs never add up. |
| Who claims a removed camp's edits? | The base, which is sent the old copy as a shipmate would be. | The camp. A claim gives its right only until the next start, and a laptop is shut long before the answer comes. It would also take a fourth exchange. |
| May a parcel ask for a return before its writer knows of the removal? | No, so a return takes three exchanges. | Yes would save one, but a late parcel could then undo an operator's removal. |
| How is the camp kept from being removed as silent? | The peer that read its parcel answers the policy's warnings for it, for three times the limit. | A flag in the profile changes what is signed and stored. One answer for each parcel is not enough: the warning ends when the row counts, and a weekly flight then meets the seven days exactly. |
| Encryption | ChaCha20-Poly1305 from `ring`, under the X25519 keys that peers already share. 33 bytes for each reader. | `age` takes about 200 for each, which is 3 kB at a site of 15, and does not prove the sender. |
| Which attachments go? | The previews of the table lines that the site has not acknowledged, and whatever its last word wishes for. The core sees only bytes. | Wishes alone would take a second exchange for every picture. All files would fill a mailbox. |
| Which of two reports is newer? | A Lamport clock for each pair of sites. An old disk's jumps ahead at the first parcel that it reads. | A counter goes back with the disk, and wall clocks may be wrong. |

## The one new rule

`ledger-first` has a sender read on and withdraw before it sends. A parcel's writer cannot. So the reader drops what has been claimed since (`missed-claims`).
That alone is not enough: a change may depend on one that the writer left out, and that the reader has since withdrawn. Hence the list of what was left out.
After a claim that may change what any change means (a revocation, write-off, closing or renumbering) the reader takes no text at all. That costs one exchange.

`rigs/model` has a parcel that any peer may read at any time, with any edits left out. Every promise holds in its two bounds, of 63,446 and 165,684 states. Without the rule, a history of 13 steps breaks one:
the reader has read a cut with the new version of an edit, and takes the old version for it. `a_parcel_outlives_a_claim` plays that on the real code.

## Figures

Twenty log lines of about 55 bytes, each an edit of its own, with an acknowledgement. It is the third exchange, in a simulated fleet that has had 30 starts for each peer. Nobody else is typing.

| Peers | At each site | From the camp | To it |
|--:|--:|--:|--:|
| 12 | 2 | 1,213 B | 1,274 B |
| 600 | 2 | 1,221 B | 1,417 B |
| 600 | 15 | 2,591 B | 1,864 B |

The size follows the sites, and hardly the fleet: each laptop adds a signed row one way, and a key each way.

    cargo test -p driftline-lab --test simulated parcels::twenty -- --include-ignored --nocapture

On real peers, a camp stays in step for 30 exchanges with every third parcel lost and three kills, and ends with no marker. A removed one returns with 10,000 edits and 10,000 reports (`tests/processes/parcels.rs`).

**A wrong guess.** The first version dated a parcel by the ledger's age. An idle ledger records none, so the camp's excuse could have run out before it began. It now goes by the peer's own reckoning.

**Another.** Each gap in a long bundle first had parcels of its own. When the next pack's head was a few bytes longer, each gap took two: a 100 kB paste crossed in 47, 28, 14, 7 and 2 parcels. A parcel now fills several gaps.

**What 3,000 fresh seeds found.** Seven failed, and none lost or doubled an edit. In five, two laptops of a camp shut out each other's claims for ever. Reading a parcel woke the council with a deadline of zero, which it took for a sleep,
so the fleet's age stood still on a leader that unpacked, and no lock-out ended. Two were [the fuzzer's own fault](changed-checks/since-1018d544-parcels.md).

## Not done

- Live links still speak their own format. The ledger's state, rows and motions travel as the bytes that were signed, so a new field there is not skipped. Nothing is frozen.
- Joining a fleet by parcel. [The site's post](the-sites-post.md) has what was done later.
- A site with no word on record, and no row, is sent the whole ledger and the whole cut. In an old fleet that is megabytes, once.
- A base with many markers is coded within the request, and not as a job.
