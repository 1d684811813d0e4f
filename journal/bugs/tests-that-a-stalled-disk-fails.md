# Five tests failed when the disk stalled or was slow

- Class: promise
- State: mended
- Found by: repeating `make test` on a busy machine at 14b8a757, and with a preloaded library that holds up every `fsync`
- Cases: none
- Test: the five themselves, as [the changed checks](../changed-checks/steady.md) list them

**How it showed, and why.** In each the peers did as documented.

- `web/tests/random/typing.test.ts` failed 33 of its 50 runs at once. Its judge knew the colleague's characters by one stream. A peer that has stood still for 15 s takes a new one, and on that test's clock that is a stall of 1.5 s.
- `three_hosts_pass_though_one_is_cut_short_and_one_destroyed` ended with the newcomer "still Joining". Its hosts had 4 s to set up, and had taken 6 to 15. So voters were cut off, restarted and destroyed before they had first heard from each other.
  Each then waits a minute, twice, for the silent one, and the run lasts 250 s. With slow syncs, the council's first decision came after some 170 s, and the join finished after it. A set-up of over 13 s failed the test outright.
- The two tests of an old disk beside a damaged one, in `losses.rs`, asked once. A stall breaks the contact, so the old disk is alone and answers from what it has. When contact returns it holds back its list again for a while.
- `a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read` means to destroy one edit. If the peer stops half a second late, that is compacted, and the whole document is destroyed.

**Fix.** The judge knows the colleague by the peer's part of an id. The hosts begin again with longer notice unless the fleet has formed at the start. The tests of an old disk wait for the state that they assert, and the last shares the set-up that checks what it destroyed.

**Left as it is.** Seed 1 of `make promises-short` failed once in five, at a load of 250 on 32 cores: "the council did not take the choice of voters back". The peers' clocks run 20 times as fast there, and a peer took up to 6 s to start, or two minutes on its clock.
Only ten checkpoints were agreed in the 1,800 s in question. No peer was wedged: once the faults ended, the fleet came to rest and agreed a revocation. That points to starvation, but the record does not have the answers to the request, so it is not proved.

**Cost.** None.
