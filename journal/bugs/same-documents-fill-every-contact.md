# The same documents filled every contact of a ship that is removed between them

- Class: hang
- State: mended
- Found by: an independent tester of the fixes to transfers
- Cases: none
- Test: `a_ship_that_is_removed_between_all_its_contacts_gets_each_of_many_documents_in_turn` and
  `a_ship_that_is_removed_between_all_its_contacts_fetches_only_what_has_changed` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** On real peers. The shore had 150 documents of 6 kB, and changed a letter in each between contacts of 80 s on 22 kbit/s. A ship that stayed a member had them all after three.
One that was removed between contacts had 79 after the second, and the same 79 after the eighth.

**Cause.** Once cleanup has passed a ship by, each changed document goes whole again. Every feed began with the same ones.

**Fix.** Documents that need a second base in one catch-up go last, the stalest first (`Feed::new`). So each gets its turn.

They still went whole, so such a ship stayed `rejoining` until one contact was long enough for all that changed. Now [a delta names the characters that are left](../what-a-return-costs.md#a-delta-across-a-purge), and its sender need have kept nothing.

**Cost.** A sort at each subscription. A document that nobody has open, and that has had one base, waits for those that have had none.

**Independent reading.** Only read. Nothing was found.
