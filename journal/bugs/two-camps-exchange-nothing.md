# Two sites that hold only some folders exchanged nothing without a full peer

- Class: promise
- State: mended
- Found by: a reading of the manual against the promises; an independent test then forked a fleet by it
- Cases: the base is cut off or lost; a camp reaches only another camp; a camp that is one checkpoint behind another restores the council
- Test: `two_camps_exchange_their_folder_with_no_full_peer`, `camps_with_unlike_folders_and_checkpoints_exchange_each_folder_over_few_links` and `a_camp_that_reaches_only_another_camp_exchanges_their_folder_with_the_base` in `rigs/lab/tests/simulated/camps.rs`

**Cause.** No member joins a partial peer at another site, since that parent would have to fetch its child's folders over the satellite. And there were no other links.

**Fix.** [Side links](../side-links.md), which carry the ledger, the names and the folders that both hold.

**Cost.** While it has no parent, a camp keeps a link for each of its folders, at most, and one for the ledger. The best-placed camp has one to every other.
