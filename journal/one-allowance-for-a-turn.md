# One allowance for a turn

**The problem.** Four quotas each guessed at the cost of one kind of work, in bytes or documents, and hearing had none. A document counted the same whether it took a replay of ten keys or a compaction.
Now that [work is counted](a-processor-for-the-simulator.md), a turn can go by that.

| Was | Is |
|---|---|
| Hearing: all that had come, up to 16 MiB a link | Until the turn has done 20 ms. The links then take turns, a message each. |
| 32 or 128 owed documents a link | Until 40 ms |
| 10 kB of backlogs for thin children, less what was passed on | Until 5 ms, which is about the same |
| 128 KiB of compaction | Until 5 ms |

## Choices

- **One limit for all** would let a flood of messages starve sending, down to one document a turn. That is [how sites once stayed behind](long-turns.md). So there is one count with three marks, and each task always takes a step.
- **Acknowledging what is not yet heard** removes the back-pressure by which a sender puts open documents first. A link's messages must be heard in order, so a deep queue here would put them behind the bulk.
  So only 512 KiB may wait, and beyond that a turn hears as much as has come in it. A link that ends is heard to its end first.
- **The seals' budget stays.** It limits reviews to a share of the *time*, over minutes. A limit for each turn would let them take every turn.
- **The limit on news stays,** at 20 kB for children with chosen folders. It chooses a queue, and ends no loop.

## What it gains

Simulated, one run each. Other changes landed between the builds of each pair, so the delays are not this change's alone.

| The slow peer's longest turn, in ms of a whole core | Before | After | `delay_p99`, s |
|---|--:|--:|---|
| Five stations bring 30,000 keys to a hub with 0.05 of a core | 139 | 64 | 4.4, then 5.7 |
| Four bring 16,000 lines to a hub with 0.1 | 132 | 91 | 4.3, then 4.6 |
| A ship with 0.05 takes 30,000 keys | 38 | 27 | 1.6 in both |

`hub-of-93.toml` at 0.3 of a core each, with the bytes for backlogs and then with the allowance: `delay_p99` 2.2 and 2.4 s, `all_p99` 7.3 and 6.0 s. That step removes a mechanism, and gains nothing that we could measure.

**A wrong guess:** that hearing for 20 ms makes a turn of 20 ms. A hub codes what it has heard only when it speaks, once for each child, and that is not cut short.

## What no allowance bounds

- One step: a review of one document's seals, a view that is widened, the release of an old copy. In `blackout-short` a review is the longest turn, at about 120 ms.
- Subscriptions. When 45 children come to a hub at once, the passes through its 10,000 documents take 80 ms.
- Withdrawing, and the looks before a row. Issuing again has its own limit, of 10,000 changes.
- A parcel, a `pack`, and a wait for the disk.

## A starved hub on real peers

`hub-of-93.toml`, once, with each hub stopped whenever it had used over half a core. The machine's load of 120 starved them more than that did: the limit held them for 0.5 s in all.
Nothing was refused, 34 of 277,988 edits got `base_too_old`, `save_p99` was 0.2 s and `delay_p99` 36 s. **The run failed:** after its 30 s to settle, markers were left, and the ships lacked the last edits of the hub that had been down until the load ended.
We did not see those arrive. Simulated with 0.3 of a core for every peer, it passes with 2.4 s.
