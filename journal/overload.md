# More edits than the processors can take

On 120 one-core machines the fleet held 15,000 edits/s and collapsed above that, and a peer reached 389 MiB. We looked for
an unbounded queue in replication. It has none: a link that cannot keep up turns changes into owed documents. Each figure
here is from one run, of real processes.

## What we found

A profile of the heap of a starved peer put half of it in messages waiting for the peer's **own client**.

1. **The runtime lets a task send 128 messages before it yields**, and one turn of a busy engine makes thousands. So a client
   fell behind however fast it read. The socket's writer now runs until the socket is full.
2. **That queue was bounded by its text**, at 64 MiB, and took far more. It now counts each message's overhead too.
3. **A client that lagged made each of its edits dearer.** Carrying an edit over 2,048 unseen keystrokes was quadratic in
   them, and is now quadratic in runs of typing. Each `watch` weighed every view in memory. And when the client was cut off
   and retried, each retry read a bundle of up to 100,000 receipts, which kept peers busy for eight minutes.
4. **The lab had the same disease.** Its user went through all its unanswered edits at every message, took nearly six of
   eight cores, and so stopped reading.

32 peers on eight cores, asked for 60,000 edits/s for a minute, with three minutes to settle:

| | Before | 1 and 2 | and 4 | and 3 |
|---|--:|--:|--:|--:|
| Edits saved | 332,690 | 289,601 | 1,745,427 | 1,850,796 |
| Largest peer, resident MiB | 266 | 196 | 297 | 243 |
| Caught up by the end | no | no | no | yes: `all_p99` 109 s |

The last still fails, but only because every peer cut its client off, 64 MiB behind. Each client was typing 1,900 edits a
second. With 150 peers and 20,000 edits/s for a minute, the run passes both before and after 1 and 2, at 104 and 105 MiB.
So our first reproduction was too mild to show anything.

## What is not cured

**Overload does not yet cost only time.**

- **A peer that is very slow looks like a failed link.** Its neighbours leave it, and each move throws away transfers and
  begins them again. With a day's markers to code into each, that fed itself:
  [the three days at 16 edits/s](many-hosts.md#the-highest-rate) had not recovered when we stopped them.
- **Cleanup waits for the slowest member**, which counts as in contact. So `memory_multiple` fails on a busy document: 24 and
  228 in [two runs](../docs/scale.md#headroom). The markers go once the fleet has caught up.
- **Memory grows with the backlog.** Versions get a hole for each burst that is owed, and a hub keeps several versions for
  each link. A peer reached 439 MiB in the search for the highest rate. We think that this is why, and have not profiled it.

Only slowing authors down would bound the backlog. We have not built that: a peer cannot tell a fleet that is overloaded from
a link that is thin, and on a thin link editing must not wait.

## A limit of the lab

Its last look holds a text against `GET /v1/holdings`, which leaves out a document's base when that has come ahead of the
rest. A run that ends with peers still catching up has failed anyway. It also lists wrong texts and missing anchors, as one of
ours did, and those lines then prove nothing either way.
