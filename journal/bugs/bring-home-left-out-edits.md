# `bring-home` left out a newcomer's text, the deletes of a trashed document, and a retired laptop

- Class: lost
- State: mended
- Found by: an independent test of forks
- Cases: none
- Test: `a_newcomer_is_not_taken_for_a_revoked_peer_of_its_number_and_its_trashed_correction_comes_whole` and `the_edits_of_a_retired_laptop_come_home_though_it_never_forked` in `crates/daemon/tests/processes/forks.rs`

| How it showed | Cause | Fix |
|---|---|---|
| A newcomer's deletes came home and its text did not, with exit 0. | Both sides had given out its number, and this side had revoked its own bearer of that. | Authors are compared by their keys. |
| "45" that the other side had corrected, and then put in its trash, read "5545". | No delete was taken from a trashed document, or from one with stranded edits. | They come home. Those of an old copy are its stranded deletes, and what the fleet's copy lacks too. |
| A laptop that was shut before its side forked was refused, since its edits would "come by syncing". It had been retired. | Only its ledger was looked at. | A retired peer's folder is taken, unless it has text that another author may yet bring. |

**Cost.** None.
