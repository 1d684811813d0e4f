# A folder can be dropped on the strength of a copy that the neighbour has not synced

- Class: lost
- State: mended
- Found by: an audit of folders. Only read, and not seen.
- Cases: none
- Test: `a_folder_stays_until_a_cut_has_what_another_site_wrote_there` in `rigs/lab/tests/simulated/folders.rs`

**How it would show.** A camp has the last copy of another site's change, which is in no cut, and whose author has lost its disk. It passes that to its parent, and drops the folder as soon as the packet is acknowledged.
The parent loses power before its sync. The change is then on no disk. The window is 200 ms and one sync, so this takes two faults and bad luck.

**Cause.** `has_taken_all` goes by the link's acknowledgements. Those leave before a relayed change is durable.

**Fix.** The drop waits until a held cut has all that the peer had when nothing was left for it to hand in. Whatever comes later was on a neighbour after that time, so it fares no worse than if the folder had gone at once.
Waiting for a cut to have the whole journal would never end in a busy folder.
