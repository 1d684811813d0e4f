# Checks that a stalled disk failed

See [the bug](../bugs/tests-that-a-stalled-disk-fails.md).

- **`web/tests/random/record.ts` and `run.ts`.** A character is the colleague's if its id has the colleague's peer, and no longer only if it has that peer's latest stream. The tabs type on another peer, so they get the same labels as before, and no assertion changes.
- **`rigs/lab/tests/hosts.rs`.** At the start, every founder must be confirmed and in contact with all, which is what a run on one host waits for. If not, the set-up is thrown away and made again with twice the notice, up to 128 s.
  That is decided before the first fault, and a run that has begun is never repeated. The scenario, seed, times of the faults and assertions are the same.
- **`an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of`** in `losses.rs`. It waits until the same five things hold in one round, and no longer demands them of the first. A peer that cannot search, does not name the document, or answers from it while in contact never gets there.
- **`an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document`**, beside it. It waits until the search finds the log and until the export has written it. The first text exported must be the right one.
- **`a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read`**, beside it. It had its own copy of `alone_and_damaged`, and now calls that, which begins again if a compaction came before the damage. Its assertions are the same.
