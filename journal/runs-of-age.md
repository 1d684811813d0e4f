# The scenarios of age, run whole where they could be

One run each, on a machine with up to six times more work than cores. Simulated bytes, heap and delays are exact, and processor times are rough. Every run that ended passed every gate.

## Simulated

`driftline-lab run scenarios/NAME.toml --threads 1`

| Scenario | Figure | Must | Goal | Seen | Code |
|---|---|--:|--:|--:|---|
| `week-away`, whole | Heap, MiB | 64 | 24 | 31.8 | f15fe1ce |
| | MB to the ship | 50 | 1 | 46 | |
| `three-years` against `peak-short`, both whole | More heap, MiB | 24 | 8 | 15.7 | d8b544b4 |
| | `delay_p99`; bytes; processor | 1.3× | 1.1× | 1.0×; 1.26×; 1.24× | |
| `aged`, **one hour of its five**, with 56,000 starts as its past | Heap, MiB | 32 | 12 | 11.1 | 2a53c190 |
| `no-checkpoints`, **9 hours of its 72** | Heap, MiB | 128 | 64 | 48.2 | f29053ab |
| | `delay_p99`, s | 552 | | 75.6 | |
| `catch-up-busiest` | Heap, MiB | 96 | 48 | **Not seen** | |

f15fe1ce and 2a53c190 were built before a rebase, and so without the unrelated commits between 5cb7949c and them.

- **The ship's bytes.** All sites together sent 48.4 MB in the 42 minutes of its return, headers included. About 2.1 MB of that was the bases' usual traffic.
- **`week-away`'s disk** peaks at 215 MiB. It has 171 MiB after 34 hours, and then gains 0.26 MiB an hour, which is the markers. So the unexplained megabyte an hour stops after a day.
  We take it for receipts, which are kept that long, and did not count it by slot. The run took 62 core-minutes, and 12 GB for its check.
- **`no-checkpoints` would probably miss its delay.** Eight times 75.6 s is 605 s. Its heap was 28.7 MiB after two hours, on earlier code, and nothing here shows that it stays under 128.
- **`three-years`** sends 110 MB of payload for 81. We think that is the eight bytes by which a link first names each old stream. Links have saved other bytes since, so the ratio may now be over 1.3.
  Its processor time is that of the whole simulator, with set-up and checking.

These were stopped for lack of processor time, and have no verdict:

| | Reached | The whole would take |
|---|---|---|
| `aged` | 2.3 of 6 hours | About 100 core-minutes |
| `no-checkpoints` | 35 of 74 hours | About 65 |
| `catch-up-busiest` | 5.8 of 76 hours; and 10 of 13.5 with its times divided by six | About 180 |

Trying them showed [seals that piled up](bugs/shipmates-object-to-each-other.md), [seals that held up their text](what-a-seal-costs.md#seals-on-the-way-home),
[peers that never compacted](bugs/short-lives-never-compact.md) and [views that were trimmed too often](bugs/views-outgrow-their-text.md).
By reading, a start or a rare false hit also loaded 100,000 receipts at once. Those are now read in parts, and the hints of a full bundle take five bytes each, from eight. That was not measured apart.

## Three days of 600 peers at 250 edits a second

`three-days-full.toml` is that test, with its silent peer, its vessel and nightly restarts. **No form of it has run to its end.**
A simulated second takes about a second of processor time, so the whole needs about three core-days. Two smaller forms at the full rate were stopped after 70 minutes:

| Form | Reached |
|---|---|
| All 600 peers, with its times divided by 120 | All 37 minutes of load, and 2.5 of the 10 to settle. The simulator took 8 GB. |
| Seven peers, with its times divided by 8 | 7.3 of 9.8 hours |

## Real peers

`--mode real` at f29053ab, with folders in memory. The quick forms ran without their bounds, which are on the heap.

| | Clock | Most resident, MiB | Simulated heap, MiB |
|---|--:|--:|--:|
| `week-away-quick` | 5× | 44.4 | under 16 |
| `no-checkpoints-quick` | 4× | 32.7 | under 4 |
| `aged-quick` | 2× | 29.4 | under 4 |
| The ten peers of `THREE_YEARS_IN_SHORT` in the tests, young | 1× | 29.4 | 2.0 |
| The same, with the past of `three-years` | 1× | 67.4 | 30.3 |

The median peer of the last run took 43 MiB. It also showed that [a newcomer waits for the past](bugs/newcomer-waits-for-the-past.md).

| An open document shows after | Young | Three years |
|---|--:|--:|
| A removed ship returns, real | 5.0 s | 4.6 s |
| A newcomer beside a shipmate, simulated | 3.2 s | 4.1 s |
| The same, real | 4.8 s | **4.0 min** |

Epochs, claims and the roster still only grow. They are part of the 15.7 MiB.

## A second try, after the costs were traced

[Several costs that grew](what-a-seal-costs.md#why-the-long-scenarios-took-hours) were cured first. All runs are simulated, one each, and those that ended passed every gate.
**Each had [text pass a long backlog of seals](seals-in-a-long-return.md), which was then taken out.** So their delays are that design's, and not this version's.

| Scenario | `delay_p99` | Heap, MiB | |
|---|--:|--:|---|
| `half-returns`, whole | 3.0 min, for a must of 200 s | 341 | Before subscriptions named tips. Its seals take the claimant's uplink about 100 s (reasoned), so with seals first it would miss. |
| `vessel-returns`, whole | 60 s, from 94 | 19.0 | It took 25 s of processor time, from 37. d614c6e3 takes 12 s and 11.0 MiB. The rest of that time is mostly seals, and the heap was not traced. |
| `heal`, with a split of 6 hours for 54 | 48 s | 24.4 | The smaller part brought 0.43 MB of text and 0.49 MB of seals. Nine times that takes its uplink six minutes, so the whole would miss 131 s. |

Three whole runs were stopped again, on a machine with three times more work than cores:

| | Reached | After | The whole would take, at that pace |
|---|---|--:|--:|
| `aged` | 3.5 of 6 hours | 100 core-minutes | About 170 |
| `heal` | 31 of 59 hours | 70 | About 160 |
| `catch-up-busiest` | 31 of 76 hours | 70 | About 230 |

`no-checkpoints` reached the end of its 72 hours in one hour. Twenty minutes later it had printed nothing more, and we stopped it. That is not traced.

After a day of `heal`, reviews of seals were still 38% of the samples. The next thing to try is to keep parsed wordings from one review to the next.
The newcomer of the table above [now reads after 7.5 s](a-newcomer-and-the-past.md).
