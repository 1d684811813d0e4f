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

That takes a few bytes for each run that is left, where the whole base takes those, their order and their text. A log is a few runs. Kept ids are still used where there are some, since for a long text that was typed by hand the gone are far fewer.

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
