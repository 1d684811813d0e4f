# One owner for a document

## The problem

A review of d614c6e3 found that `Documents` hid nothing. Its parts were public, and 87 functions had it mutably. Callers carried
its invariants, in comments such as "the caller sees to the view" and "must ask the store for a flush". Three modules outside it
wrote bases, previews or old copies by hand. `replace_visible` had just been added, to notice a new order, and six ways of
changing the visible copy still went round it. `&mut Reports` stood in 43 places in 21 files, mostly only to be handed on: the trash
and the seals took it because any change may be stranded at birth.

Segments of markers, chosen folders and history would each add a kind of copy to that.

## What went, and what came

| Went | Came |
|---|---|
| Eleven parts that anyone could write | `Documents` lends `&Parts`. A write from outside does not compile, but to `Demand` and `Streams`, which keep their own rules. |
| `replace_ground`, `rebuild_view`, and sequences by hand in `catch_up`, `repair` and `recovery` | `replace_visible` alone, with twelve `Transition`s. Each says what it can do to the text, and which copies it may lead from and to. That is asserted in release builds too. |
| Public `save` and `strike` | `Replacing`, which exists only inside that function, and `Loading`, which exists only at a start. |
| `&mut View`, for anyone | `&View`. Purging moved in from `cleanup`, which still says when. |
| `&mut Reports` in 43 places | 15, in 7 files. `reports` stands above `recovery`, `catch_up`, `names`, `seals` and `hidden`, and the test of the layers holds it there. It hears eight `EditEvent`s. |
| `Span` for both kinds of id, and `name()` for an identity | `First<Span>`, `First<Version>` and `Identity`. |

The protocol did not get shorter: it has about a thousand lines more.

## Options

**An enum that owns the copies**, as quinn's `State` owns a connection's data, was the first plan. But the copies are no
alternatives. A returning ship can have a damaged base, a preview and an old copy at once, and each is in use. Every variant
would have held the others as options. A stored tag beside them would be one more thing to keep in step. So `Visible` borrows
the copy that is on top, and is worked out in one place.

**A getter for each part** would have changed some 400 readers and made none safer. The faults came from writers. So reading is as
it was, through a `Deref` that has no `DerefMut`.

**A listener trait**, called on the spot, would have kept the order of writes exactly, and would have been passed about just as `Reports` was.
Events go by a queue instead. That has two costs. Within one commit, a report's bytes can now follow a document's that they used to precede; each slot gets the
same bytes. And an event must bring what may be gone when it is heard: `Dropped` holds a whole old copy until the end of that step.

**Events for everything.** `repair` still calls `reports`, as do `clients` and the links. They ask it questions, or need it to read a whole copy before that is
destroyed. All three stand above it.

## Words

| Was | Is |
|---|---|
| rename, of ids | renumber |
| `Look`, twice | `Search` for a delete's targets, `Sketch` of an old copy. A look is what `reports` takes. |
| `Edition`, three times | The API's stays. The others are `NewsCount` and `Extent`. |
| `Lapse`, twice | `DiskAge`, `Lateness` |
| `Kept`, three times | `KeptBase`, `Retained`, `OwnWordings` |
| survivors, of changes | undelivered. Survivors are characters. |
| `Currency`, `Vigil` | `Readiness`, `QuorumProbe` |

## What the types showed

Each `.0` inside `reports` is a place where first ids meet current ones, or leave for `api`, which has plain spans. These compare the two
kinds without converting. They are left so, since this change was to alter no behaviour, and none is known to give a wrong answer:

- `file_stub` holds a stub's ids against those that the documents have.
- `note_known_elsewhere` takes the receipts' ids from those of a cut.
- `keep_quiet_if_bystander` holds stranded ids against the quiet ones.
- A `Redo` keeps the ids that its change had when it was issued again, and they are later read as first ids.

Seals, an `Intent` and `api` still hold first ids as plain spans. `Catalog::find` still takes any text, since identities come as text from links and
the disk. It takes an `Identity` to make a document.

## That nothing else changed

The simulator is deterministic, so builds from before and after were given the same seeds of `driftline-lab fuzz`. Its table counts some 175 rare paths,
and one more draw of a random number would change it.

`--first 77120000 --seeds 600` gave the same table, but for the label that now says "renumbered". For the owner and the events alone, the whole `--trace` of
seeds 5000 to 5003, 19,194 lines, was the same too. That was on the code as it stood before the last fixes to seals and names. Stored bytes were not compared
directly: no stored type has changed its shape, and the kept folders open.

## A newcomer's reading

A reader who had seen no code was given only ARCHITECTURE.md, wrote down where three new things would go, and then looked.

| New thing | Was every named place right? | What it would have missed |
|---|---|---|
| A kind of copy | Yes | It took "all but the last step are in `documents`" at its word. But 22 files of the product outside `documents` read the previews or name their slot, and the compiler leads to none. Writes have one owner, and reads have not. It also missed damage, and `doctor`. |
| A kind of report | Yes | The command line's words, the three judges, and that a `Lost` is recorded in `reports/losses.rs`. |
| A request | Yes | The socket's own enum, and the list in `supervisor.rs` of the requests that a full disk refuses. That list is a `matches!`, so a forgotten request compiles. |

ARCHITECTURE.md now has those steps. It also gave counts of stories and promises that were out of date.
