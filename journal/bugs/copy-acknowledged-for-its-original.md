# A running copy of a folder acknowledged for its original

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_copy_of_a_folder_does_not_acknowledge_for_its_original` and `a_copy_of_a_folder_acknowledges_only_once_an_epoch_has_put_it_in_its_originals_place` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** With equal settings and different parents, nobody noticed two copies of one folder. Either acknowledged for both, so markers went that the other had not seen.

**Cause.** The fleet knew a peer by its key alone.

**Fix.** A folder that finds itself to be a copy has the roster record its storage id, and only the one that the roster names acknowledges. So two copies always differ in their
profiles, which was already noticed. The first to notice marks the line as disputed, and neither acknowledges until one is stopped and the other restarted.

**Cost.** A byte in each line of the roster. One motion after each restore or move. Cleanup waits while two copies run.

**Tried.** A copy still acknowledges until its original has read of it, and so for as long as that is away. No program can do better: it is then just what a restored backup is, which must
go on without an operator. The original comes back as an old disk does, and its edits are kept and reported.
`known_issue_a_copy_of_a_folder_acknowledges_while_its_original_is_away` shows it.

**Independent reading.** Twelve quick restores of one peer, under twelve timings, raised no false alarm, and cleanup went on. A copy with no data and the same parent did not acknowledge; with another parent that was not tried.
By reading, a copy's profile is refused only if its settings are invalid, since a taken name is left as it was.
One of 1,000 fresh seeds (345308410) failed with "the two keep changing the roster". That is [another bug](copies-take-a-link-from-each-other.md).

**The cure.** A copy [takes over by an epoch](../old-disks-without-guessing.md), which every member can read, before it acknowledges anything. So the earlier folder is put aside as openly as a removed member is.
