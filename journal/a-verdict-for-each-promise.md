# A verdict for each promise

The 248 promises of b400a554, by the reports of independent tests on real peers, and by [the bugs](bugs/README.md) as they stood at 3a68a2c3.

| Verdict | Promises |
|---|--:|
| held | 130 |
| broken, since mended | 29 |
| broken, open | 77 |
| cannot be tried here | 4 |
| not tried | 8 |

- **Held** is of the clauses that the latest test tried, often once. It is no proof of the whole promise, or of a later commit, and the manual's admitted exceptions stand.
- **Since mended** means that the latest test broke it, and that the bug's file says mended. Not every fix was tested again independently.
- **Open** means a find below, or a bug that is open, partly mended or cannot be mended. That outweighs a test in which the promise held.
- Few bugs name their promises, so they were matched by reading. The links are examples, and not all that apply.
- "Test" gives the subject and commit of the latest independent test: "core" is an independent test of the core, and "load" one of all features under faults. If it is blank, none gave a verdict. 376a1dd1 is inferred from the time of its tests.

| Id | Promise | Verdict | Test | Evidence, or what was covered |
|---|---|---|---|---|
| S1 | A save outlasts a crash | held | load, 93a375ff |  |
| S2 | A save reaches everyone | broken, open | load, 93a375ff | Find 3, [open](bugs/two-camps-exchange-nothing.md), [open](bugs/newcomer-at-a-paused-site-links-to-nobody.md) |
| S3 | No loss while a disk has it | broken, open | load, 93a375ff | Find 1, [partly mended](bugs/write-off-takes-what-a-partial-peer-holds.md) |
| S4 | Shown text stays | held | core, 376a1dd1 |  |
| S5 | Deleted text stays deleted | broken, open | load, 93a375ff | Find 1, [cannot be mended](bugs/delete-is-lost-with-its-rival.md) |
| S6 | Work needs no link or council | broken, open | core, 376a1dd1 | Held in that test; [open](bugs/few-descriptors-stop-reads.md), [partly mended](bugs/members-apart-through-a-removed-peer.md) |
| S7 | `reach` is true | broken, since mended | load, df0ec23d | [mended](bugs/refilling-disk-counted-as-a-copy.md) |
| S8 | Nothing irreplaceable goes | broken, since mended | load, df0ec23d | [mended](bugs/bring-home-left-out-edits.md) |
| S9 | No long wait in contact | broken, open | core, 376a1dd1 | [partly mended](bugs/stranded-document-comes-home-last.md) |
| T1 | Same edits, same text | held | load, 93a375ff |  |
| T2 | Nothing invented or doubled | broken, open | fixes, dc04a293 | Find 9, [open](bugs/a-change-that-both-made-is-doubled.md), [partly mended](bugs/restored-base-doubled-lines.md) |
| T3 | Inserts keep their place | broken, open | core, 376a1dd1 | Held in that test; [open](bugs/stranded-inserts-change-sides-on-a-third-peer.md), [open](bugs/shipmate-shows-a-passing-order.md) |
| T4 | A sound member is never re-anchored | broken, open | load, 93a375ff | [partly mended](bugs/bystander-waits-for-a-claim.md) |
| T5 | Passages do not interleave | broken, open | load, 93a375ff | Find 1 |
| T6 | A delete takes only what was seen | broken, since mended | clients, 376a1dd1 | [mended](bugs/listeners-put-a-bound-editor-out-of-step.md) |
| T7 | One name, one document | broken, open | documents, b400a554 | [open](bugs/new-document-joins-a-renamed-one.md) |
| T8 | Text comes back exactly | broken, open | load, 93a375ff | Find 1 |
| C1 | No early cleanup | held | core, 376a1dd1 |  |
| C2 | Cleanup goes on, and ends | broken, open | core, 376a1dd1 | Held in that test; [partly mended](bugs/peak-short-ends-with-markers.md); a later test of the signed ledger saw markers wait for an absent ship |
| C3 | Memory follows live text | broken, open | operating, 93a375ff | Held in that test; [partly mended](bugs/views-outgrow-their-text.md), [partly mended](bugs/peers-outgrow-their-text.md) |
| C4 | Under three times after cleanup | broken, open | load, df0ec23d | Held in that test; [partly mended](bugs/cleaned-document-takes-over-three-times.md) |
| C5 | A silent member costs little | broken, open | load, 93a375ff | [open](bugs/returns-load-all-markers.md); one run took 6.2 B of disk a key, against "about two" |
| C6 | Stability is far under members² | not tried |  | Needs a large fleet |
| C7 | Starts do not swell a fleet | broken, open |  | [open](bugs/each-start-stays-in-memory.md), [open](bugs/first-at-a-site-waits-for-the-past.md) |
| C8 | Idle documents keep to the budget | held | load, df0ec23d |  |
| C9 | Cleanup frees disk | broken, open | load, df0ec23d | Held in that test; [partly mended](bugs/others-edits-fill-the-disk.md) |
| M1 | Removals are agreed and recorded | broken, since mended | load, df0ec23d | [mended](bugs/order-was-carried-out-twice.md) |
| M2 | The removed are told why | held | load, 93a375ff |  |
| M3 | Only operators order, and once | broken, since mended | load, df0ec23d | [mended](bugs/order-was-carried-out-twice.md) |
| M4 | The policy's times and limit | held | load, df0ec23d | An early removal under a 200 s policy at 93a375ff is not traced |
| M5 | One history | broken, open | load, 93a375ff | Find 3, [cannot be mended](bugs/forgetful-majority-forks-the-ledger.md) |
| M6 | A majority suffices | broken, open | operating, 376a1dd1 | [open](bugs/third-voter-waits-for-the-second.md) |
| M7 | Restoring the council | broken, open | load, 93a375ff | Find 3, [open](bugs/living-council-is-restored-under-load.md) |
| M8 | Retiring | broken, open | operating, 376a1dd1 | Held in that test; [partly mended](bugs/expelled-key-follows-the-roster.md) |
| M9 | Revoking | broken, open | load, 93a375ff | Find 1 |
| M10 | A good ticket joins | broken, open | operating, 376a1dd1 | Held in that test; [cannot be mended](bugs/wrong-clock-ends-open-tickets.md) |
| M11 | A reader only carries | held | load, df0ec23d |  |
| M12 | Joining with no council | broken, open | load, df0ec23d | Held in that test; [partly mended](bugs/guests-were-misinformed.md) |
| M13 | The policy spares a catch-up | held | load, 93a375ff |  |
| M14 | A ticket's uses and rights | broken, open | load, 93a375ff | Held in that test; [partly mended](bugs/guests-were-misinformed.md) |
| M15 | Peers' names are unique | held | load, 93a375ff |  |
| M16 | Choosing voters | held | load, 93a375ff | 17 peers |
| M17 | A write-off waits for holders | held | operating, 93a375ff | For a member |
| M18 | A laptop that is shut out keeps its text | held | load, 93a375ff |  |
| G1 | A reader cannot write | held | load, df0ec23d | Not on the page |
| G2 | A reader is otherwise a member | held | load, df0ec23d |  |
| G3 | Inviting at sea | held | operating, 93a375ff | But see find 7 |
| G4 | Proving an admission at sea | broken, open | operating, 376a1dd1 | Held in that test; [partly mended](bugs/no-proof-of-admission.md) |
| G5 | A removed laptop carries edits | not tried |  | Occurred under load, but was not timed |
| R1 | Returning takes no step | broken, open | core, 376a1dd1 | Held in that test; [open](bugs/mass-return-does-not-come-to-rest.md) |
| R2 | Each edit goes in or comes back | held | core, 376a1dd1 |  |
| R3 | One report for each edit | broken, open | core, 376a1dd1 | Held in that test; [open](bugs/evidence-for-a-report-is-not-kept.md) |
| R4 | `exact` is true | broken, open | core, 376a1dd1 | Held in that test; [partly mended](bugs/concurrent-edits-change-sides.md) |
| R5 | The other outcomes are true | broken, open | load, 93a375ff | Find 1 |
| R6 | Reports become final | broken, open | core, 376a1dd1 | Held in that test; [open](bugs/report-stays-provisional-at-rest.md) |
| R7 | Reports' positions | held | core, 376a1dd1 |  |
| R8 | A removed crew syncs | broken, open | load, df0ec23d | Held in that test; [partly mended](bugs/shipmates-write-apart-on-a-preview.md), [partly mended](bugs/refused-preview-silences-a-shipmate.md) |
| R9 | Own edits show throughout | held | core, 376a1dd1 |  |
| R10 | Reports' causes | held | load, df0ec23d |  |
| R11 | Notices of a new order | held | load, df0ec23d | Not the 256 kB |
| R12 | A return resumes | held | load, 93a375ff | Restarts; no change of neighbour |
| F1 | Faults cost only time | broken, open | load, 93a375ff | Held in that test; [open](bugs/restarted-copy-waits-for-an-operator.md), [open](bugs/no-disk-has-the-newest-ledger.md) |
| F2 | An old disk catches up first | broken, open | operating, 93a375ff | Held in that test; [partly mended](bugs/old-disk-passed-for-current.md) |
| F3 | `confirmed` and `joining` are true | broken, open | load, 93a375ff | Held in that test; [open](bugs/early-joiner-waits-and-answers-searches.md) |
| F4 | An old disk does not vote | held | core, 376a1dd1 |  |
| F5 | An old disk's edits are kept | held | operating, 93a375ff |  |
| F6 | One harm loses nothing | broken, since mended | operating, 376a1dd1 | [mended](bugs/start-started-nothing.md) |
| F7 | Worse damage is reported | broken, open | load, df0ec23d | Held in that test; [cannot be mended](bugs/passages-change-order-after-damage.md) |
| F8 | A crash is no loss | held | load, 93a375ff |  |
| F9 | A full or failing disk | broken, open | load, df0ec23d | Held in that test; [partly mended](bugs/read-only-volume-serves-nothing.md) |
| F10 | No peer dies or hangs | broken, since mended | operating, 93a375ff | [mended](bugs/a-list-takes-seconds-after-scattered-typing.md); the test's own case, one edit in a dense conflict, was not run again |
| F11 | Wrong clocks do no harm | broken, open | core, 376a1dd1 | Held in that test; [cannot be mended](bugs/wrong-clock-ends-open-tickets.md) |
| F12 | A folder runs once | held | load, df0ec23d |  |
| F13 | `doctor` and salvage | broken, since mended | operating, 376a1dd1 | [mended](bugs/salvage-left-out-stranded-renames.md) |
| F14 | Old data opens whole | held | operating, 93a375ff | From three releases |
| F15 | Differing texts are noticed | held | load, 93a375ff | Only that sound peers report none |
| F16 | The scrub | held | load, df0ec23d | Its mending and warning |
| F17 | A damaged document is fetched again | held | load, df0ec23d |  |
| F18 | A nearly full disk | held | load, df0ec23d |  |
| F19 | Edited settings are kept | held | load, df0ec23d |  |
| F20 | Giving up | held | operating, 93a375ff |  |
| F21 | `doctor` is right after a crash | broken, since mended | load, 93a375ff | [mended](bugs/doctor-took-a-renewal-for-damage.md) |
| F22 | `chmod` and `chown` do no harm | broken, since mended | load, df0ec23d | [mended](bugs/chmod-and-a-power-cut-made-a-copy.md) |
| W1 | Each wait is explained | held | load, df0ec23d | One contrary lead at 93a375ff, on a camp |
| W2 | Who holds up cleanup | held | load, df0ec23d |  |
| W3 | `fresh` and contact | held | load, df0ec23d |  |
| W4 | `status` always answers | broken, open | operating, 93a375ff | [open](bugs/few-descriptors-stop-reads.md) |
| W5 | The last-copy warning | broken, open | load, 93a375ff | Held in that test; [partly mended](bugs/last-copy-of-a-stable-cut-is-not-named.md), [open](bugs/needless-warning-of-a-last-copy.md) |
| W6 | The metrics' meanings | broken, since mended | load, df0ec23d | [mended](bugs/refilling-disk-counted-as-a-copy.md) |
| W7 | Remedies are true | held | load, df0ec23d |  |
| W8 | `status --wait` | held | load, 93a375ff |  |
| W9 | Counts agree with lists | held | load, df0ec23d |  |
| A1 | A retry takes effect once | broken, open | load, 93a375ff | Held in that test; [cannot be mended](bugs/backup-brings-back-an-unanswered-edit.md) |
| A2 | Patches are all or none | held | clients, 376a1dd1 |  |
| A3 | Positions follow `base` | held | clients, 376a1dd1 |  |
| A4 | Versions and changes add up | held | clients, 376a1dd1 |  |
| A5 | A socket's order and answers | held | load, 93a375ff |  |
| A6 | Ids and authors | held | core, 376a1dd1 |  |
| A7 | Search agrees with reads | held | core, 376a1dd1 |  |
| A8 | The list agrees with reads | held | core, 376a1dd1 |  |
| A9 | Errors, sizes and `busy` | held | clients, 376a1dd1 |  |
| A10 | A known id never runs again | broken, open | load, df0ec23d | Held in that test; [cannot be mended](bugs/backup-brings-back-an-unanswered-edit.md) |
| A11 | Doubles are reported | held | load, df0ec23d |  |
| A12 | Asking after an edit | held | load, 93a375ff |  |
| A13 | Editions and `compare` | held | load, df0ec23d |  |
| A14 | `own_line` | held | load, df0ec23d |  |
| A15 | A socket's `state` | held | load, df0ec23d |  |
| A16 | Search's ranks and folding | held | load, df0ec23d |  |
| A17 | Answers to orders, and previews | held | load, df0ec23d |  |
| Z1 | The largest edit | held | load, df0ec23d |  |
| Z2 | The largest document | held | load, df0ec23d | Not two halves apart |
| Z3 | What is written can be read | held | load, 93a375ff |  |
| Z4 | Idle connections close | held | load, 93a375ff |  |
| Z5 | Awaits and slow clients | held | load, df0ec23d |  |
| Z6 | Lengths of ids and names | held | load, df0ec23d | Not 32,768 peers |
| D1 | Renames lose no edit | held | operating, df0ec23d |  |
| D2 | Listed or in the trash | broken, open | load, 93a375ff | Find 1 |
| D3 | Crossing renames end alike | broken, open | documents, b400a554 | [open](bugs/new-document-joins-a-renamed-one.md) |
| D4 | Bad names are refused | held | load, b400a554 |  |
| D5 | History has deleted text | held | operating, df0ec23d |  |
| D6 | An erasure reaches everyone | broken, open | operating, 93a375ff | Find 4 |
| D7 | History is never wrong | broken, since mended | operating, df0ec23d | [mended](bugs/refilled-peer-kept-an-old-deletion.md) |
| D8 | An identity lasts | broken, since mended | fixes, commit not recorded | [mended](bugs/edit-saved-into-another-document.md) |
| D9 | Folder renames and retries | held | load, b400a554 | One contrary lead at df0ec23d, after a lost disk |
| D10 | Deleting and restoring | held | operating, df0ec23d |  |
| D11 | Thirty days in the trash | held | operating, df0ec23d | Only jumps of the clock |
| D12 | Emptied text goes | broken, open | operating, 93a375ff | Find 4 |
| D13 | An edited document is not emptied | broken, since mended | operating, b400a554 | [mended](bugs/old-emptying-took-a-new-document.md) |
| D14 | Accents in names | broken, since mended | operating, 376a1dd1 | [mended](bugs/commands-said-what-was-not-so.md) |
| D15 | Collisions and their remedies | held | load, b400a554 |  |
| D16 | A revoked peer's renames | held | documents, b400a554 |  |
| Y1 | Every peer keeps versions | held | operating, df0ec23d |  |
| Y2 | Diffs add up | held | operating, df0ec23d |  |
| Y3 | Where a version begins | held | fixes, dc04a293 | A new author and a long deletion |
| Y4 | A restore is an edit | held | operating, df0ec23d |  |
| Y5 | Putting one deletion back | held | operating, df0ec23d |  |
| Y6 | Two restores, one copy | broken, open | operating, df0ec23d | Held in that test; [partly mended](bugs/a-restore-undid-a-delete-made-at-sea.md) |
| Y7 | Restoring all to a time | broken, since mended | operating, df0ec23d | [mended](bugs/restore-took-both-showings-of-a-time.md), [mended](bugs/restore-within-the-second-of-a-clock-step.md) |
| Y8 | New since the last look | held | fixes, dc04a293 | `diff --unseen` only |
| Y9 | A voyage's versions stay | held | operating, df0ec23d |  |
| Y10 | History's cap | held | operating, df0ec23d |  |
| Y11 | Nothing depends on history | held | operating, df0ec23d |  |
| Y12 | What an erasure takes | broken, open | load, 93a375ff | Find 2 |
| H1 | Only chosen folders are served | held | operating, 93a375ff |  |
| H2 | A drop loses nothing | held | operating, 93a375ff |  |
| H3 | Moves in and out | held | operating, df0ec23d |  |
| H4 | A partial peer has no vote | held | fixes, dc04a293 | Only its exception: a needed voter keeps its seat and folders |
| H5 | Paying only for chosen folders | broken, open | sites, b400a554 | [partly mended](bugs/each-move-costs-all-moves.md) |
| H6 | Lists cover the chosen folders | held | load, b400a554 |  |
| H7 | `folders` is true | held | fixes, dc04a293 |  |
| H8 | Folders pass through a shipmate | held | operating, df0ec23d |  |
| H9 | What a partial peer may not do | held | fixes, dc04a293 | Only moving out. Restoring the council is now allowed: [mended](bugs/partial-peers-cannot-restore-the-council.md) |
| H10 | Choosing folders costs only time | broken, open | operating, df0ec23d | Held in that test; [partly mended](bugs/write-off-takes-what-a-partial-peer-holds.md) |
| L1 | Delays on a metered link | held | fixes, dc04a293 | Under 5 s, on loopback |
| L2 | A silent site sends nothing | broken, open | operating, 93a375ff | Held in that test; [partly mended](bugs/site-spends-past-its-rules.md) |
| L3 | `usage` within 3% | broken, open | operating, df0ec23d | Held in that test; [open](bugs/usage-counts-three-percent-too-much.md) |
| L4 | One contact a day | broken, since mended | operating, df0ec23d | [mended](bugs/different-dates-defeated-the-daily-contact.md) |
| L5 | Warnings and the limit | held | operating, 93a375ff |  |
| L6 | Rules count for the site | broken, open | load, 93a375ff | Find 7 |
| L7 | Schedules | held | core, 376a1dd1 |  |
| L8 | What `metered` changes | broken, open | load, 93a375ff | Find 7 |
| L9 | An idle site's bytes | broken, open | fixes, dc04a293 | Idle for 150 s, it used 0.53 MB a day; [partly mended](bugs/each-move-costs-all-moves.md) |
| L10 | A year of usage | not tried |  |  |
| L11 | A second read is current | broken, open | fixes, dc04a293 | Find 11 |
| K1 | Changes apart are a conflict | broken, open | clients, 93a375ff | Find 5, [open](bugs/put-back-text-has-a-false-conflict.md) |
| K2 | Anyone settles, for all | held | clients, 93a375ff |  |
| K3 | Invented words are marked | broken, open | clients, 93a375ff | Find 5, [open](bugs/real-merges-can-go-unmarked.md) |
| K4 | Conflicts show everywhere | held | page, df0ec23d | Editor, preview and list |
| K5 | Settling is exact | broken, open | clients, 93a375ff | Find 5, [partly mended](bugs/settling-deletes-shared-text.md) |
| K6 | An edit can settle | broken, open | clients, 93a375ff | [partly mended](bugs/conflict-is-not-settled-in-a-mirrored-file.md) |
| K7 | Conflicts' ids | held | clients, 93a375ff |  |
| K8 | Two first texts conflict | held | fixes, dc04a293 | Not two undos |
| X1 | The API needs the token | held | operating, 93a375ff |  |
| X2 | Strangers get nothing | not tried |  | Only bad tickets were tried, and refused |
| X3 | Garbage and crowds do no harm | broken, open |  | [partly mended](bugs/strangers-flood-a-port.md), [partly mended](bugs/one-message-stops-the-fleet.md), [open](bugs/crowded-api-gave-no-answer-in-time.md) |
| X4 | The token and files are private | broken, since mended | operating, df0ec23d | [mended](bugs/root-kept-a-key-that-it-put-back.md); two other files were still readable at 47677993 |
| X5 | The metrics token | held | operating, 93a375ff |  |
| X6 | A browser's token ends with the run | broken, open |  | [partly mended](bugs/browser-gave-away-the-token.md) |
| X7 | Only signed motions count | broken, open |  | [partly mended](bugs/ledger-is-not-signed.md), [open](bugs/revoked-key-misleads-a-ship.md) |
| X8 | Loopback, origins and frames | held | fixes, dc04a293 | Not multicast DNS |
| I1 | `export` | held | load, b400a554 |  |
| I2 | `import` brings only changes, once | broken, open | fixes, dc04a293 | The last finds are mended; [partly mended](bugs/restored-base-doubled-lines.md) |
| I3 | `import --replace` | held | fixes, dc04a293 |  |
| I4 | `append` saves each line once | held | clients, 93a375ff |  |
| I5 | The README and `--help` | held | documents, b400a554 | "Two laptops" only |
| I6 | A mirrored save undoes nothing | broken, open | fixes, dc04a293 | Find 8, [partly mended](bugs/second-editor-deleted-the-firsts-lines.md), [partly mended](bugs/rare-days-in-a-mirrored-folder.md) |
| I7 | The table of merges | broken, since mended | clients, 93a375ff | Its case no longer types a deleted line at dc04a293; [mended](bugs/import-heeds-only-the-nearest-heading.md), with a remainder |
| I8 | Files with no base | held | fixes, dc04a293 |  |
| I9 | A peer that lacks a base's edits | held | fixes, dc04a293 | Not damage |
| I10 | Encodings | broken, open | fixes, dc04a293 | Find 10 |
| I11 | What `import` leaves out | held | fixes, dc04a293 |  |
| I12 | A killed import goes on | held | clients, b400a554 |  |
| I13 | Files follow renames | broken, since mended | clients, b400a554 | [mended](bugs/rename-opened-a-private-folder.md) |
| I14 | `append` saves whole lines | held | load, b400a554 |  |
| I15 | `--replace` quotes what it erases | held | fixes, dc04a293 | That clause only |
| I16 | The guides' recipes | broken, since mended | operating, 376a1dd1 | The guide now says how to replace one of two voters |
| E1 | `edit` merges each save | held | clients, 93a375ff |  |
| E2 | `edit` keeps a refused copy | held | fixes, dc04a293 |  |
| E3 | `mirror` imports each save | broken, open | fixes, dc04a293 | Find 6, [partly mended](bugs/recurring-lines-look-stale.md) |
| E4 | Mirrored renames and deletes | held | load, b400a554 |  |
| E5 | `mirror` says what it kept | held | fixes, dc04a293 |  |
| P1 | Typing lands once, or is listed | broken, open | page, df0ec23d | [partly mended](bugs/woken-tab-typed-before-its-own-words.md) |
| P2 | The page's status is true | broken, open | page, df0ec23d | [partly mended](bugs/page-left-out-reasons.md) |
| P3 | Undo touches only one's own | broken, open | fixes, dc04a293 | Find 9, [partly mended](bugs/undo-ignored-a-typed-correction.md) |
| P4 | Staying signed in | held | fixes, dc04a293 |  |
| P5 | Browsers and phones | broken, since mended | page, df0ec23d | [mended](bugs/notices-left-a-phone-no-text.md); Safari was not tried |
| P6 | "Saved" and "out of date" | held | fixes, dc04a293 | A frozen peer showed in 5.6 s |
| P7 | Unsaved typing is listed | broken, since mended | page, df0ec23d | [mended](bugs/second-click-answered-a-question.md) |
| P8 | No stray key or click | broken, since mended | page, df0ec23d | [mended](bugs/a-shortcut-ended-pointing.md) |
| P9 | Keys, undo and dragging | broken, open | fixes, dc04a293 | Find 9 |
| P10 | Authors' colours and carets | held | fixes, dc04a293 | Colours only |
| P11 | The preview's links, and paper | held | fixes, dc04a293 |  |
| P12 | Controls do what commands do | broken, since mended | page, df0ec23d | [mended](bugs/a-question-outlived-its-subject.md) |
| Q1 | Python's `append` | held | clients, 93a375ff |  |
| Q2 | Python waits | held | clients, 93a375ff |  |
| Q3 | Python's errors | held | fixes, dc04a293 | Bad names; under kills at df0ec23d |
| Q4 | Python's reads | held | clients, 93a375ff | `watch` |
| Q5 | Python guards the token | held | fixes, dc04a293 |  |
| Q6 | TypeScript saves once | held | clients, 93a375ff | With a bundle from an earlier commit |
| Q7 | TypeScript hands typing back | held | clients, 93a375ff | Likewise |
| Q8 | The clients install and run | broken, since mended | clients, 376a1dd1 | [mended](bugs/listeners-put-a-bound-editor-out-of-step.md); the installs held at b400a554 |
| V1 | Everything opens after an upgrade | broken, open | load, 93a375ff | Find 2 |
| V2 | Converting on a full disk | held | operating, b400a554 |  |
| V3 | An old program refuses new data | held | operating, 376a1dd1 |  |
| V4 | Other versions are merely apart | held | operating, 93a375ff |  |
| V5 | Who must upgrade | held | operating, 376a1dd1 | In the guide's order |
| V6 | No restoration beside another version | held | operating, 376a1dd1 |  |
| V7 | Unsent edits raise conflicts | held | operating, 93a375ff |  |
| V8 | What first worked still works | not tried |  | Only a running `append` of the first release, which held |
| O1 | One small program for three systems | cannot be tried here |  | No Windows machine or Mac |
| O2 | Each way to install | not tried |  |  |
| O3 | The service | held | operating, 376a1dd1 | With stand-ins for systemd; no crash |
| O4 | The service as root | cannot be tried here |  | It writes to the system's own settings. One fault is mended: [mended](bugs/sudo-locked-the-owner-out.md) |
| O5 | `start`, `stop` and `restart` | broken, since mended | operating, 376a1dd1 | [mended](bugs/start-started-nothing.md) |
| O6 | Settings and the folder | held | fixes, dc04a293 | Three settings and a new folder; an existing folder stayed 755 at 376a1dd1 |
| O7 | `running.json` and logs | broken, since mended | clients, 376a1dd1 | [mended](bugs/never-announced-after-a-full-disk.md) |
| N1 | 600 peers for weeks | cannot be tried here |  | Needs many machines |
| N2 | A keystroke's bytes and delay | broken, open |  | [open](bugs/busy-fleets-miss-their-bounds.md), [partly mended](bugs/stubs-cost-over-four-bytes.md) |
| N3 | Open documents come first | broken, open | core, 376a1dd1 | [open](bugs/typing-waits-behind-bulk.md) |
| N4 | Rates and caps | held | fixes, dc04a293 | Only a cap: 123 of 128 kbit/s |
| N5 | NAT, TCP and proxies | broken, open |  | [open](bugs/some-paths-pass-nothing.md) |
| N6 | Transfers resume | broken, open | fixes, dc04a293 | A paste resumed after its receiver was killed; [partly mended](bugs/long-greetings-begin-again.md) |
| N7 | A lone peer's bytes | not tried |  |  |
| N8 | Delay with 600 real peers | cannot be tried here |  | Needs a machine to itself |
| N9 | 1,500 peers, and overload | broken, open |  | [open](bugs/busy-fleets-miss-their-bounds.md), [partly mended](bugs/nothing-slowed-authors-down.md); late, with no loss |
| N10 | Delay on an unmetered link | broken, since mended | core, 376a1dd1 | [mended](bugs/metered-outlives-its-rule.md) |
| N11 | A lost hub is replaced | held | fixes, dc04a293 | Five peers, each killed in turn: 1.6 s at most |
| N12 | New addresses, and back to UDP | not tried |  | The tests used loopback |

## Finds with no fix at 3a68a2c3

1. Putting text back after a write-off or an emptying can undo deletes, drop a revoked author's old words, scramble a log, or take a conflict off. Since then: [mended](bugs/edits-did-not-follow-put-back-text.md), [mended](bugs/put-back-dropped-a-revoked-authors-words.md), [mended](bugs/second-holder-scrambled-its-log.md), [open](bugs/put-back-unmarks-a-garbled-number.md).
2. A finished erasure runs again after a lost disk or an upgrade, and wipes later conflicts' wordings. Since then: [mended](bugs/old-erasure-took-later-wordings.md).
3. A camp's `restore-council` forks it from another camp that is running. Since then: [mended](bugs/camp-forked-from-a-running-camp.md).
4. Erased or emptied text stays in reports, in notices of a new order, and on disk. Since then: [mended](bugs/reports-quoted-what-had-gone.md), [mended](bugs/erased-secret-stayed-in-notices-and-spare-texts.md).
5. A conflict's side can be false or delete later text, and a move that crosses a delete has no conflict. Since then: [mended](bugs/choosing-a-side-deleted-a-later-line.md), [mended](bugs/a-moved-line-undid-a-delete.md), [open](bugs/a-choice-undoes-a-later-correction.md).
6. Under `mirror`, a lone writer gets a needless conflict after two quick saves, or when a logger rotates its own file. Since then: [mended](bugs/append-passed-for-part-of-a-save.md), [mended](bugs/stale-save-passed-for-a-rotation.md).
7. A new budget can leave a site unmetered, and a restarted guest's `resume` does not count for its site. Since then: [mended](bugs/a-sites-rule-did-not-count.md).
8. A stale editor that repeats a colleague's change undoes a second editor's correction, with no conflict. Since then: [mended](bugs/unticking-a-box-doubled-an-entry.md).
9. Redo, after an undo that a colleague had overtaken, types its text again: 58 becomes 558. Since then: [partly mended](bugs/undo-ignored-a-typed-correction.md).
10. A file is refused if the lines that were appended to it in UTF-16 begin with a blank one. Since then: [mended](bugs/utf-16-line-garbled-its-file.md).
11. On a metered link, a second read is still old if the first was called fresh. Since then: [open](bugs/an-early-read-fetches-nothing.md).
