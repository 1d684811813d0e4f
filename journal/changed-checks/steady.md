# Checks that a stalled disk failed

See [the bug](../bugs/tests-that-a-stalled-disk-fails.md).

- **`web/tests/random/record.ts` and `run.ts`.** A character is the colleague's if its id has the colleague's peer, and no longer only if it has that peer's latest stream. The tabs type on another peer, so they get the same labels as before, and no assertion changes.
- **`rigs/lab/tests/hosts.rs`.** At the start, every founder must be confirmed and in contact with all, which is what a run on one host waits for. If not, the set-up is thrown away and made again with twice the notice, up to 128 s.
  That is decided before the first fault, and a run that has begun is never repeated. The scenario, seed, times of the faults and assertions are the same.
- **`an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of`** in `losses.rs`. It waits until the same five things hold in one round, and no longer demands them of the first. A peer that cannot search, does not name the document, or answers from it while in contact never gets there.
- **`an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document`**, beside it. It waits until the search finds the log and until the export has written it. The first text exported must be the right one.
- **`a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read`**, beside it. It had its own copy of `alone_and_damaged`, and now calls that, which begins again if a compaction came before the damage. Its assertions are the same.

## Verdicts of a reader who did not write them

- **The page's judge: the old one was wrong, and the new one is as strict.** Four hex digits of an id are exactly its peer. A new stream after a stall is documented.
- **`hosts.rs`: as strict from the start of the run on, but not before.** The old test took for granted that the fleet had formed in 4 s, which nothing promises. No fault or assertion has changed.
  But up to five set-ups can now fail unseen, for whatever reason, so a fleet that only sometimes fails to form would pass. Runs on one host still fail on that. And these faults no longer hit a fleet that is forming, as they did by chance.
- **The search of an old disk: the old test was wrong after a stall, and the new one is weaker.** A peer that answered from the old readings for a while in contact, and then refused, failed before and passes now.
  The test cannot see that the contact was broken. The reader added that in every round an answer from the readings must say that it may be old. That narrows the gap and does not close it.
- **The export beside it: the old test was wrong after a stall, and the new one is a little weaker.** It is as strict about the text. It no longer notices a search or an export that fails only at first.
- **The long document: as strict.** The same text and damage, and the same assertions. Only a set-up that failed to do that damage is made again.
