# What a return costs

A return should cost what has changed. It cost the size of each document, a restart of every feed in the fleet for each claim, and the whole old copy for each keystroke.

## A delta across a purge

A removed ship fetched 2.9 MB of a log for one new line. Its copy may have characters that the sender has purged, and so cannot name. So the sender sent the whole base,
unless it had [kept the ids in the ship's copy](bugs/policy-outruns-a-catch-up.md), which it did for 32 slow ones.

| Option | |
|---|---|
| Keep those ids for every document and ship | A slot for each pair on every hub. Not built. |
| Record in each base when a purge last took anything | It cures a log, and no document with a single delete. It also changes what is stored. Not built. |
| The receiver sends its ids | They go by its uplink, before it knows which documents have changed. Not built. |
| **The sender names what is left of the receiver's checkpoint** | Chosen. The receiver drops the rest. It is one bit more in the format, and nothing is kept. |

That takes a few bytes for each run that is left, where the whole base takes those, their order and their text. A log is a few runs: on real peers, the same ship now receives 3,651 bytes, where a member that was only away receives 3,053. Kept ids are still used where there are some, since for a long text that was typed by hand the gone are far fewer.

## Claims and feeds

Every peer that read a claim subscribed again to each of its children, and ignored them for a round trip. The reason was the old version of a claimed change, which
a neighbour may have sent before it read the claim. But a peer that held none of the claimed ids has told its neighbours nothing that is now false.

| Option | |
|---|---|
| Restart only when a claimed id arrives | The new versions have the same ids, so each link on their way would restart just as they came. |
| **The same, until the neighbour says that it has read the claim** | Chosen. That word takes three bytes, and waits for any bulk that it could overtake. |

A claim that renumbers, and the empty ones of a revocation, a write-off or a give-up, still restart every feed.

## A keystroke on an old copy

A quarter of the processor during the return in `half-returns.toml` went on asking whether a keystroke is clear of the stranded text, by a pass through every marker of the old copy.
Nineteen in twenty follow a stranded character, and so are not clear. That is now looked at first.

## Where half a fleet's return goes

`half-returns.toml` takes too long to simulate for a trace, so it was cut to a split of 20 minutes, which strands 79,000 edits on each of ten peers. The peers were made to print each claim and
each message, and authors were kept from sealing as they typed, since that made the run many times slower. All figures are simulated, one run each, and a return is chaotic: a small change gives another race.

| | `delay_p99` | Claims granted, denied |
|---|--:|--:|
| d614c6e3, which has no seals | 126 s | 9, 6 |
| With seals, and feeds that go on after a claim | 250 s | 13, 90 |
| And a claim overtakes the bulk in transit | 180 s | 13, 13 |
| And the sites divide the documents | 276 s | 33, 18 |
| The same without the overtaking, and with mates that still claim | 222 s | 35, 21 |

- **A claim waited at every hop.** A ledger update that brought one could not overtake bulk, and no change could follow until it had gone. That was needed only because the feed that brought
  a claim was exempt from the restart. If that feed is watched for the claimed ids like any other, only a barrier need wait.
- **Nearly half of the bytes were large changes**, which went before any large document was issued again. By their timing they are the seals. They fill the returning sites' uplinks, and a claim still takes 20 s to be decided.
- **The slowest hundredth is the returning side's own readers.** They see an old copy until the last of its stranded changes is home, though the shore's edits came minutes before.

### Dividing the documents

All five gateways hold everything and claim it, and a claim is refused whole for any overlap. So each document was given to one site by a hash, and a peer left the others alone for as long as their changes kept arriving.
It lost. Each site's claims were smaller and more, each took as long to decide, and the patience ran out before most documents had even caught up. It was not merged.

**A wrong guess:** that the race was the limit. It is the bytes.

### The floor, and what is left

In the full scenario 700,000 edits must reach 15 sites. At about 10 bytes each, which is about what the short run shows without the large changes, the fastest tree that its relays can make takes 160 s, and the seals nearly double that.
So 200 s cannot be had while each stranded change is issued again as it was typed. Most of that text was deleted again at sea. To issue only the net change would cure it, but every receipt and report names those ids.
Refreshing an open document's old copy during a long return, as is done when the council is silent, would end the readers' wait. Neither was built.

A refresh or a merge still moves every stranded change of its document. `return-interrupted.toml` shows that: 30 simulated minutes took under three real ones, and the six after the link failed again took three more.

## The seals in a return

A split of nine minutes strands 35,000 edits. Bringing them home took 480 kB on the claimant's uplink, or 14 bytes each. Coded apart, a site's edits took 4.3 bytes a change, and seals made that 10.

| One run each, simulated | `delay_p99` | Bytes an edit |
|---|--:|--:|
| Claims overtake bulk | 81 s | 31.1 |
| And [seals are coded by their ids](coding-seals.md), go just ahead of their own document and not of all, and have a stream of their own | 71 s | 27.4 |

Those three were not timed apart. The whole scenario was begun at d8b544b4, and given up: its authors' seals would have taken over two hours to simulate. It has twenty times the edits, and one uplink of 22 kB a second carries most.
So it needs several minutes at least, and **misses 200 s**. Whether it is slower than the 612 s of d614c6e3 is not known.

Two more changes were built, and are on the branch `links-returns`. Neither has a figure.

- **Issuing a seal as blanks, if it was deleted again at sea.** By reckoning that takes four fifths off the seals of the whole scenario. But the checker demands that a change is issued again with its own text, and failed 20 tests and 81 of 200 seeds.
  To loosen that check for speed did not seem worth it, since the edits alone would still take 150 s on that uplink.
- **Claiming a large return at once.** A stream's ids alternate between documents, so a claim on nine of them had 2,972 spans, where one on all would have about ten. And four other gateways sent such claims only to be locked out.
  So a ragged claim takes in the documents that are still catching up, and a rival is left alone while its changes keep coming. That one has [since been merged](seals-in-a-long-return.md).
