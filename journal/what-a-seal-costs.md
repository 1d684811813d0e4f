# What a seal costs a key

**Problem.** With [seals](seals.md), simulated `week-away` took about 24 times the processor for each edit that d614c6e3 took. Its two authors type 20 keys a second
all over one document, so each has some sixty pending seals. Every key, their own or the other's, judged all of them, and every save wrote all of them.

## Options

| Option | |
|---|---|
| An index from ids to seals | Argued only. A second copy beside a passage breaks its seal and names none of its ids, so the index would have to be by position anyway. |
| **Each pending seal keeps its place, and the view's history moves it** | Chosen. Moving sixty ranges takes less than finding one id. Without a history, all are judged, as before. |
| Seal at the end of a burst, not at each key | Argued only. A crash in mid-burst would leave saved keys with no seal, unless a start made them from the journal, and by then a rival may have come. |

## What each step gained

Processor time of `driftline-lab run scenarios/week-away.toml --duration 10m --settle 1m --threads 1`, one run each, in the development profile, on a machine that was overloaded.

| | Seconds |
|---|--:|
| Before | 35.3 |
| Only the seals near a change are judged; their slot is a log; a companion's lines are parsed once; context is cut to eight runs; no index of the whole document | 9.7 |
| And ids are looked up in a window around the change | 6.3 |
| d614c6e3, a release build | 2.9 |

The five changes of the second row were not timed apart. After the third, seals are still 46% of the samples: 32 in making them, 7 in following others' keys, and 7 in reviews.
So a key costs about twice what it did without seals, and no longer more with each that is pending.

## Wrong guesses

- **The index of the whole document was the cure for slow lookups.** It was built after fifty lookups, which one seal can take, and thrown away at the next key. Without it, lookups were 45% of the time.
  Nearly all are within a few words of the change, so the runs of that stretch are listed once, and anything else still goes to the document. That cannot give another answer.
- **A passage is divided once it has 32 runs.** Only at white space. In a text with none, each key widened its passage by 64 characters on both sides, until one seal had the whole document.
  `half-returns` showed it, with 76% of the samples in lookups. A passage is now widened once, by 16 where no word ends within reach, and divided anywhere if it must be.
- **Only keys are frequent.** A paste or a longer delete near a conflict judged every published seal, which is quadratic while no checkpoint comes. It now takes in seals outwards from the edit, until the conflict stops growing.
- **A slot that is read with its holes needs no mending.** The log's reader skipped them and left them there. The fuzzer's check that a start mends every slot caught that.

## What still grows

A key still passes over all of a document's published seals once, comparing ids, and a review judges them all, at most once a minute. Their number follows the text, since passages that touch are one.
A ship's companion has a journal that no checkpoint lets it compact, as its document has. It gains one line for each burst of typing.

| `week-away`, cut short | Processor, s | Largest memory, MiB | Largest disk, MiB |
|---|--:|--:|--:|
| One hour: d614c6e3, and now | 17, 37 | 10.2, 17.1 | 7.4, 14.6 |
| Six hours | 105, 236 | 23.4, 31.9 | 38.5, 52.2 |

The first of each pair is a release build, and the second is not. Time grows with the edits alone. The gap on disk grows by over a megabyte an hour, and was not traced. The whole week was not run, and with one minute to settle, both builds ended the six hours with markers.

## When the long runs were first tried whole

[The scenarios of age](runs-of-age.md) could not finish: seals were 40 to 90% of their samples. Times are of one run each, on a machine with four to six times more work than cores, so they are rough.

| `no-checkpoints`, its first simulated hour | µs for each edit |
|---|--:|
| Before. It rose without end, since [shipmates objected to each other](bugs/shipmates-object-to-each-other.md) | 4,000 and more |
| A leaf is unpacked once for each lookup, and not twice for each run; a review lists all runs once; a key lists only its passage | 3,500 and rising |
| Seals whose characters are all gone are removed out of contact, and answers are capped at 16 | 820 |
| No objection to what no checkpoint has, in place of that cap; wordings are parsed only if one can be due | 650 |
| A packed leaf is read without its markers; a filter of bits picks the seals near a key. This build also had link-time optimisation and the native processor | 450 |

`week-away` publishes next to no seals. It went from about 210 µs an edit to 130, before the last row.

- **Wrong guess:** that the lookups were the root. They were 68% of the samples, but only because the seals were ever more.
- **The cap on answers** bounded the cost, and hid the cause. All 11 conflicts that were left were objections, which led to that. The cap was taken out again.
- **The index of the whole document is back,** but only where many seals are judged at once, and never for a key.

### Seals on the way home

With `no-checkpoints` cut to two hours, `delay_p99` was 60 s, and 24 s at d614c6e3. The seals' journal went first, and took longer than the text.

| Option | |
|---|---|
| Keep late seals pending for longer, so that most are never published | A shipmate could then carry an edit home unsealed. Not built. |
| Send only the seals that still stand | That is a net change of edits that no cut has, which [had too many faults](markers-not-yet-merged.md). |
| **An open document passes its seals if their journal is over 8 MiB** | Chosen. That takes about five hours of 30 keys a second. Its conflicts then show late. |

Seals also shared their author's stream. A peer that has the text and not yet the seals, or the reverse, then has a gap in its version for each seal: two million after three days, in every copy of that version (reasoned).
A stream of their own from the first seal would double what each start leaves for ever. So they get one after 500 changes.
The price is that a neighbour keeps no hashes of that stream. A machine that is reverted with its memory, and writes nothing but seals in both lives, is found out only by its ids or by a digest.

## Why the long scenarios took hours

Call graphs of each scenario, by `perf` with frame pointers, at its start and again hours in. Most of the time is simply their size: `catch-up-busiest` has 24 million edits, and `heal` delivers 4 million to 60 peers.
Seals were 15 to 75% at the start. Three costs then grew.

| Found in | Share | Cause | Cure |
|---|--:|---|---|
| `no-checkpoints` | 40% | Each key passed over every published seal, and copied every line of the companion. | A sketch of 64 bytes for each seal picks those near a typed key. Lines are read in place. |
| `vessel-returns` | 40% | Out of contact, each of five shipmates parsed and judged all of a document's seals five times after each new one, and parsed them every 30 s. | One review for each change, and rests ten times as long. |
| `heal`, after 13 hours | 50%, growing | Such a review loaded its document, by a journal that no checkpoint shortened. | The rest grows with that journal. |
| `aged`, after an hour | 40%, growing | Every start reviewed every document at once. | A start falls at a random point of each rest. |
| `catch-up-busiest`, after 8 hours | 37% | A review read up to 2,000 kept wordings, and rested only for its seals. | It rests for both. |
| `no-checkpoints`, after 18 hours | 38%, growing | [Compactions in vain](bugs/compactions-in-vain.md), which have nothing to do with seals. | |

The cures were not timed apart. Their price is that shipmates who are out of contact see each other's fuller wordings later, and that a busy author's answer can take a minute.

**Wrong guess:** that one cost grew with markers or segments. Making segments is a steady few percent.

## Passes through every seal

**Problem.** After 10,000 corrections at sea, an edit took 13 ms, since each parsed all of its document's seals again. The list of documents worked out every side, only to count conflicts.

These four changes alter no seal and no byte on a link. They were not timed apart.

- Parsed seals stay for 30 s after an edit. A new line is appended, and read, without a pass through the others.
- Sketches pick the seals near any edit, and not only a key's, unless it touches a broken one.
- A poll skips a document's pending seals until a change, a checkpoint, a deadline or another contact comes.
- The list counts conflicts without their sides.

**Tried, and dropped:** putting an edit in doubt, where it is now late, when no checkpoint has it after two minutes in contact. Simulated `thin-surge-quick` went from 12.61 bytes an edit to 10.83,
and from 74 s of processor to 71, in one run each on a busy machine. `overload-quick` stayed at 4.97. By reasoning it gives wrong answers: a colleague who has seen the edit and corrects it
breaks a seal that they could not remove, and a real conflict shows only once its author has the rival's edit. A change would have to say what its author had seen.

**Left.** An edit still compares one sketch for each seal. To remove a seal reads every line. To list a document's conflicts with their sides takes their square.
