# Shipmates do not sync beneath a laptop that lacks their folder

- Class: promise
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `shipmates_sync_though_the_senior_laptop_is_too_far_ahead_to_join_their_folder` and `a_removed_crew_syncs_through_a_laptop_that_lacks_its_folder` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** Two laptops that hold `crew` had missed a checkpoint, and started while the link was down. Both attached to a senior laptop with `ice`,
and no edit passed between them in ten minutes. A removed crew fared the same, with no checkpoint missed.

**Cause.** A parent must join its children's folders, and can do so only from a list that is as new as its own checkpoint. Nobody aboard had one.
In a removed crew the parent did not even try.

**Fix.** A crew's parent carries folders as a gateway does. A parent that has had no way to join a child's folders for 15 seconds stands aside, as one with a full disk does,
until it holds another checkpoint or meets a full peer. The laptop with the oldest checkpoint never has to, so the site ends up beneath it, and it can join every folder.

**Cost.** 15 seconds for each laptop that stands aside in turn, and a copy of the others' folders on the oldest, over the site's own network. A crew's path takes a byte more for each peer.

**Not chosen.** A second link between two holders would put a cycle in the tree. Passing changes on unread would need a store for them.
