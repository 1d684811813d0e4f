# Layers, and checks on ourselves

## The problem

[The library](taking-the-library-apart.md) was the worst knot, and not the only one. At 28d556f seven files of the council imported
each other in a circle, as did three of replication. `Network`, `Ledger`, `Store` and the text's `Document` each had their methods
strewn over files that called one another. A link's trust was four flags. And the protocol asserted almost nothing of its own state, so
a fault showed only if it went on to break a promise.

## What was done

| Was | Is |
|---|---|
| `Network` | `Neighbours` holds the links, `Handshake` opens them, and `Upkeep` decides which to have. |
| `Ledger` | Its state answers questions. `Silence` applies the policy, and a `Transition` carries out one entry. |
| `Store` | `Contents`, the `Wal`, and `Recovered`, which is what a start makes of a disk. |
| The council's messages, each defined beside its handler | All in `message.rs`. |
| `Link`, and a list of them in `Peer` | `Trust` has five states. `speak` and `hear` stand on `Link`, and `Replication` holds them all. |

Each step was compared with its parent by the whole output of `driftline-lab fuzz --seeds 300`, which was the same but for the time
taken. Steps that only renamed things, or made them private, were left to the compiler.

## Keeping it so

1. **A crate for each layer.** The compiler would then refuse an upward import. But it says nothing of circles among a crate's own files,
   which were most of ours, and all that passes between layers would have to be public. Not built.
2. **A test that searches for `use crate::`.** It cannot see through a re-export, nor a method that is defined in another file. Not built.
3. **A test that parses the sources**: `crates/protocol/tests/architecture`. It follows re-exports, and calls on `self`, and takes under a
   second. It found two circles that we had missed by reading, one in the store and one in the delta coder.

## Invariants

The fuzzer calls `Peer::check_invariants` after every 17th poll. In a profile of 60 seeds that was about 4.5% of its time, of which the
text's check is the largest part. To see that each check can fail, we planted one fault at a time and ran `fuzz --first 1 --seeds 40`:

| Part | Planted fault | Seeds on which its check failed |
|---|---|--:|
| ledger | The least row is not worked out again after an update. | 36 |
| council | A voter saves its log only once. | 40 |
| store | A layer is dropped while a slot still has a piece in it. | 27 |
| replication | A wanted document is marked as owed, but not queued. | 30 |
| network | A link keeps its member's number after that is removed. | 30 |
| text | A delete does not lower the count of live bytes. | 40 |

We expected some of these checks to fail on the code as it stood. None did in our runs.

One wrong guess: we first checked the ledger after every entry in its unit tests too. But a damaged update that still decodes can leave a
roster that disagrees with the history. It is only promised not to cause a panic, so that stays a check for the fuzzer's honest peers.
