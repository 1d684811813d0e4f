# A broken laptop, a stolen one, and a crew that has heard

## The problem

One command served two opposite needs, and failed both.

- A dead laptop was revoked, since nothing else freed its name. Three weeks of its log were then erased from the shipmate that held them, with no report.
- A stolen laptop was revoked, and the thief went on writing through a ship that had not heard. The ship handed those edits in, because
  cleanup waits after any expulsion for just that.

## Two commands

`retire` is a removal with no return. `revoke` kills the key's uncut changes at once. The choice was when a revocation takes effect.

| Option | |
|---|---|
| When stable passes those changes, as before | A silent member keeps them alive for days, and any ship may deliver them meanwhile. |
| Refuse them on arrival only | Peers that had them already would keep them, and a cut could hold an honest change without what it names. |
| Keep what the thief wrote before the revocation, by its basis or a date | The thief chooses both. |
| **All that no cut holds, when the record is read** | Chosen. It needs no new mechanism: the record comes with a claim of nothing, which voids older votes and restarts the feeds. |

The price is that an honest laptop, revoked by mistake, loses what it wrote at sea. So whoever drops such text keeps it as a report.
It also removed a wait: a carrier no longer needs to know whether a revoked author's change may be alive somewhere.

## A removed crew

A crew synced for as long as it did not know of its removal, and stopped when it heard. Withdrawing was the obstacle. An author with
stranded changes edits an old copy, and those edits skip the claim only because nobody else has them.

| Option | |
|---|---|
| Exchange stranded changes | Every edit on board would need a claim, and two old copies would have to be kept in step. |
| Keep the new ledger aside, and go on as a member by the old one | The tree on board stays whole. But each peer has two ledgers, and a revocation must still get from one to the other. |
| **Read the ledger, but keep the old stable checkpoint** | Chosen. There is one ledger, claims and revocations apply as ever, and one number is deferred. |

We built only the last. Shipmates may have known different stable checkpoints, and the one with the newer has discarded markers that the
other's edits name. That looked rare, but the fuzzer has it in one seed of eight. So a subscription names its sender's, and the newer wins.

Removed peers are no part of the tree. We first meant to let one be another's parent. But a crew in contact with a member that has no
council would all attach to that member, and exchange nothing. So the link to a shipmate is a second one.

**What the model caught.** With the deferral added, `rigs/model` gave a history of 15 steps in which a removed peer is admitted again,
and its vote is counted before it has read that. It had read the newest advance of stable, as `fresh-votes` asks, but had not
withdrawn. No seed had shown this. A vote now says how far its peer has *withdrawn*.

## What is left

- Between one shipmate's admission and the next's, the two exchange nothing. If the link drops just then, that lasts for the outage.
- A removed peer that must withdraw, because of a claim or because it typed on a thief's text, shows an old copy of that document. Its crew
  at first saw its later edits there only after its return. [Those at its site now do at once](a-crew-in-mid-return.md).

## What it costs

`vessel-returns.toml`, simulated, over 16 seeds: the mean `delay_p99` is 253 s with crews and deferral, and 244 s with both switched off. Single seeds range from
211 to 328 s, so that is within the noise. The first four alone differed by 27 s, which we nearly took for a result.
