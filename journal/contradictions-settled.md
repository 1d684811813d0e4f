# Contradictions in the manual, and how each was settled

An independent list of the promises found 28 places at b07357ca where one page contradicted another, and a review found more in `ARCHITECTURE.md`.
Each was held against 03fe1e42. **Real** means that program's release build, as separate processes on loopback, in one run. **Read** means the code or a test was read, and nothing was run.
"Already" means that the page had been mended since b07357ca, and was only checked.

| # | The contradiction | How it was settled | Checked on |
|--:|---|---|---|
| 1 | An old disk "catches up before it answers", or gives old text | The program falls short, and promise 6 stands. `operating.md` states the limit, and links to [the bug](bugs/old-disk-passed-for-current.md). | Real: a restored laptop alone gave its old text, unconfirmed, and caught up on contact. The four minutes: read. |
| 2 | An erasure reaches every peer at once, or other operators keep it | The manual was wrong. `history.md` already had the week, and now names `captured-*`. | Real: all three peers listed one version, and only the other operator's history still had the text. `captured-*`: not run. |
| 3 | Every full member is a backup, or a metered one lacks files | Already: only an unmetered one is called a backup. | Real: a metered peer had both files "on request". |
| 4 | A start on a disk whose syncs fail serves reads, or none | Already: it does, [with one exception](bugs/read-only-volume-serves-nothing.md), which is stated once. | Read: that bug's tests. |
| 5 | A choice deletes only rival wordings, or can drop both | The program [was mended](bugs/a-choice-can-drop-both-versions-of-a-line.md), and the promise stands. | Simulated: `fuzz --crossings`, 60 seeds from 778000560, which include the bug's. |
| 6 | Typing together raises no conflict, or does in five cases | Already: the guide says "unless their edits collide", and links to the cases. | Real: edits in turn raised none. The five cases: not run. |
| 7 | Delivery never waits for the council, or a removed peer's edits do | The program falls short. The engineer's guide points to the limit, which links to [the bug](bugs/stranded-document-comes-home-last.md). | Read. |
| 8 | "You can always read and write", or reads are refused | No edit is `busy` for load any more. The guide now names locked folders and restored laptops. `operating.md` states [the wait with no bound](bugs/council-of-copies-answered-with-old-text.md), which promise 6 demands. | Real: three copied voters gave 503 after ten minutes of their time, and saved an edit. |
| 9 | A thief's work stays out, or some comes home | The program falls short twice: [old text with its deletes](bugs/thiefs-deletes-in-new-text-come-home.md), whose state was "mended" and is now "partly mended", and [forged names](bugs/text-is-not-signed.md). Both stand beside the promise. | Read. |
| 10 | A save is late by two seconds at most, or by 2.2 | Already: [the rule that held saves back is gone](no-rule-for-the-fleet.md), with its bound. [Long work still stalls them](bugs/saves-stall-behind-long-work.md). | Read. |
| 11 | `mirror` takes about a second, or 268 | The program falls short for long logs. `files.md` keeps its second, and its limits link to [the bug](bugs/a-long-log-is-slow-among-many-files.md). | Real: 0.4 s for a small file, and 0.9 s for a line of 10 MB, among four files. |
| 12 | Runs "passed every gate", and missed their table | The page now says that gates, marks and the promise are three things. Missing the promise is [a bug](bugs/busy-fleets-miss-their-bounds.md). | Read: `peak-short.toml` has no `[expect]`. |
| 13 | One pack speaks for its site, or requests leave only in their own | The program was mended for files. The exception that is left, a restored copy, is now named beside the promise. | Real: one laptop's pack brought a shipmate's edit and the file that it had asked for. The copy: read. |
| 14 | A second metered read is current, or the fourth | The program [was mended](bugs/an-early-read-fetches-nothing.md). | Real: four of four second reads were current. |
| 15 | Anyone can change the link's rules, or only `operate` | Already: any laptop, and no signed-in person. | Real: a reader's laptop set a budget, and a person got 403. |
| 16 | An author is a laptop, or a person | Already: either. | Real: a version was by "second mate on bo". |
| 17 | Removal comes after a week, or later, or never | The operator's guide now says "as a rule" too. `council.md` has the rule once, with all exceptions. | Real, with a limit of ten minutes: one of four was removed, and none of three. Parcels: read. |
| 18 | A member returns with all its edits, or some are refused | The guide now says what promise 4 does: each goes in, or is handed back. | Read. |
| 19 | Two ticks make one, or `[xx]` | `page.md` was wrong. | Real: `[x]` on both peers, with no conflict. |
| 20 | The tab is Conflicts, or Needs attention | Already: Needs attention. | Read: `attention-page.tsx`. |
| 21 | The refusal is `edited-unseen`, or `denied` | Already: `denied`. | Real: 409 `denied`. |
| 22 | A body is JSON of 32 MiB, or a file of 2 GiB | Already: attachments are the exception. | Real: a file of 40 MiB went in, and 33 MiB of JSON got 413. |
| 23 | `status` is always answered, or can be 503 | The program falls short. `api.md` points to the limit, which links to [the bug](bugs/few-descriptors-stop-reads.md). | Real, **not reproduced**: with 12 descriptors an open connection still got 200 for 12 s. |
| 24 | One wire format syncs, or parcels need one version | Already: links need one wire format, and parcels do not. | Real: 0.13.0 and 0.10.0 had no link, and merged by parcel. |
| 25 | The example of the fleet has a wrong wire format | It was wrong again, with 0.14.0 at 19. It now pairs no version with a format. | Real: `/v1/fleet`. |
| 26 | Five voters, or seven | Already: five, or seven if named. | Real: eight peers chose five, seated seven by name, and refused eight. |
| 27 | Unsaved typing survives a crash, or loses a key | `page.md` now says it once: all but a key or two. | Read: `web/tests/storage.test.ts`. |
| 28 | The list of a peer's folder lacks two entries | Already. | Real: every entry of two peers' folders is listed. |

## The architecture

These were all read. Every file and identifier that the page names exists.

| The contradiction | How it was settled |
|---|---|
| Long work "is a background job" | Already: the rule stands, and links to [the bug](bugs/saves-stall-behind-long-work.md). |
| Every queue has a bound, but `listen_in_background` | Already named as the exception. The page now says what bounds it for attachments, their window of ranges. A member that ignores that window was not tried. |
| Only `upgrade` knows old formats, but `Peer::open` seals for one | Already stated. |
| `Link::admit` does not exist | Already gone from the page. |
| `network/overload.rs` counts a hub twice | That file is gone. |
| The target's bound is 6 s, or 4 | The scenario fails above 6 s, as `scale.md` says. The 4 s in the journal is the aim. |
| Nothing says where a rule of seals goes | "Where new code goes" now has a table. |

## Shortening

The README and `docs` had grown from 370 kB to 397, of which 18 are the list of known issues. They are now under 364.
Most of the cut is tuning: timers, heuristics and optimisations of the network, the store, feeds, seals and the text engine, which the heads of their source files and the journal explain.
The rest was said twice. The safety rules, bounds, formats, methods and measured figures stay. To drop the links from the list of known issues would have saved about 9 kB, but many of its titles say little without their files.
