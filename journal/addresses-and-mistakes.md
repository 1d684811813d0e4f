# Guessed addresses, copied folders and taken names

## A start before the network

A laptop that started before its Wi-Fi told the fleet that it was at `127.0.0.1`. A ship that only dials out then lost its
one way to hear of the correction. Either half of the fix would have mended that case, and we wanted both:

- **No bad guess is spread.** With no network a peer has no address, and the roster's stands. It guesses again every 5 s. A
  container's bridge and a link-local address are there before the network too, so they never replace an address.
- **Others keep what worked.** That also covers a wrong `advertise`. We keep the last three addresses that *answered a dial*.
  The last three that were advertised would have been simpler, but a laptop that visits three hotels would push out the good
  one. All of them get [an echo](finding-a-path.md), so a stale one costs a round trip.

A fleet that is founded on a machine with no network now cannot invite anyone until it has one, or is given `--listen`.

## Copies of a folder

Two copies each kept putting their own address in the roster: 100 to 200 entries in five idle minutes. We thought of a
limit on corrections, but there is a proof. Only a peer's own key changes its profile, and the ledger ignores a petition from
before its last decision. So if the profile changes after this start's own was agreed, another process has the key.

We took that to be enough, and in the fuzzer one clone in twenty went unnoticed. Both copies had the same parent, which has
one link for each key. Each join ended the other's link before the ledger could cross it, so neither ever read of the other, or
got any edit. Copies with equal settings would not have changed the roster anyway. So a join now carries a number drawn at
each start, and a parent that sees a replaced start come back says so in its welcome. Only a link that has carried a packet
counts, since a join may be a straggler. Copies with equal settings under different parents are still not noticed.

A copy of the tree's root has no parent, and the fuzzer found one that went unnoticed while its children changed between the two every few
seconds. So a welcome carries that number too, and a child that has seen one start replace another says so in its next join.

A copy could lose each link before it had carried a packet, so we let sixteen joins count as use. That gave a false alarm: a queue of 30 s
delivered more than that of a start which had ended, after its successor had come by a faster route. No count is safe from that. We had thought that a proof
needs the parent's clock, but the starts can be each other's clocks. A neighbour tells each process of the last start of its key, and each says in its
join which other start it has been told of. One that is told of a start which had heard of *it* has overlapped with that start. That is one table for parents and
children alike, needs no link to be used, and adds one byte to most answers.

## A taken name

The denial was dropped, and took the new site and address with it. We did not need the denial: the roster shows who has the
name. So the peer asks for the rest, says what stands in the way, and takes the name by itself once it is free.

## A machine that is reverted with its memory

It goes on with its old stream and counter. We reproduced that with two libraries from one seed: both gave out the same ids.
Nothing inside a snapshot can tell that it has been resumed twice, so there are only signs from outside.

| Sign | Used |
|---|---|
| Its next id comes back from a neighbour. | Yes: it begins another stream. |
| The wall clock jumps ahead of the uptime, as it does not after a suspend. | Yes: the daemon opens the peer afresh, with new randomness, and a voter confirms again. |
| A link is reset. | No. That is routine, and each stream adds ten bytes to every later cut. |

An edit that is made before either sign can still reuse ids. The manual says so.
