# A peer took out one copy of a doubled entry while a colleague deleted the other

- Class: lost
- State: mended
- Found by: an independent tester of the old-disk fixes, and a tester of the core
- Cases: none
- Test: `a_doubled_entry_stands_once_whichever_copy_a_colleague_deletes` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** On real peers. A restored laptop [retried an append](retry-doubled-after-a-lost-disk.md), and a shipmate carried that ashore. A colleague there saw "Fuel 20" twice, and deleted one.
Before that delete had spread, the laptop got its first try back and deleted the other. The entry was then in no text, and the report's `text` was empty. Without the colleague it stood once.

**Cause.** `undo_doubles` took one copy for surplus because the other was there. That was so only on its own peer.

**Fix.** It is gone. No peer can know that the copy which it keeps will stay, short of hearing from every member. The double is reported with its text, and a person deletes one.

**Cost.** Such an entry stands twice until somebody does.

**Independent reading.** The core tester's two scripts were run again on real peers, once each. The doubled entry stood once after the colleague's delete, and its report had the text. An edit that was repeated a day later stood twice, as it should.
