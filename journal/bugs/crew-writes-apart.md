# A crew wrote apart after one of it was removed again

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_crew_goes_on_syncing_after_one_of_it_is_removed_again` in `rigs/lab/tests/simulated/voyages.rs`

**How it showed.** As `APART` in `fuzz --voyages`: two shipmates in contact, with the council out of reach, showed different texts.

**Cause.** A second removal made a laptop forget that it was away with its mate, whose old copy it then did not take.

**Fix.** Nobody asks who was away with whom any more: [everyone takes an old copy](returned-members-edits-wait-for-the-council.md).
The voyages now hold all who are in contact to one text, whatever their standing, and to delivery while everyone writes on.

**Cost.** None of its own.

**Independent reading.** 3,000 voyages from 7310000 had two `APART`. One was [an old copy that was not refreshed](old-copy-that-cannot-catch-up-is-not-refreshed.md). In the other, 7312617, two peers were
linked through shipmates that had [only previews](shipmates-write-apart-on-a-preview.md).

Of 15 more seeds that another reader found, 12 pass now: see also [two orders](old-copies-keep-two-orders.md) and [a refused preview](refused-preview-silences-a-shipmate.md). 771208591 is beside a preview.
771208272 and 6640850 came from [a revoked peer's edit that the fleet had](revoked-peers-delivered-edit-keeps-shipmates-apart.md). 771204684 was the checker's fault: the edit that a preview no longer showed was a revoked peer's, in no cut.
Nor was 6640850, the one `APART` in 1,200 seeds from 6640000, which shows two orders and also fails at 9b56c23.

Voyage 316954542, on the commit that [retracts needless claims](needless-claim-killed-what-had-come-home.md) before it was rebased, fails as `APART`, 1 of 100. Two removed shipmates differ, and one counts `unfit base` 22 times. No claim was retracted in it. The two [went by different stable checkpoints](crew-in-a-chain-disagrees-on-stable.md).

Voyage 3975837892, 1 of 2,000, failed as `APART` too, shortly before that commit. One of the two counts `preview refused` and `unfit base` again and again. It fails at 88f13e35 too: [a refused preview stops other documents](refused-preview-stops-other-documents.md).
