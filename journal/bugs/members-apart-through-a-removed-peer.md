# Two members do not sync through one removed peer

- Class: promise
- State: partly mended
- Found by: a tester of the core
- Test: `two_members_at_one_site_sync_through_a_removed_peer` and `members_at_two_sites_sync_through_one_removed_peer` in `rigs/lab/tests/simulated/chains.rs`. `known_issue_an_edit_takes_minutes_through_one_removed_peer` in `rigs/lab/tests/simulated/chains.rs` is expected to fail

**How it showed.** A removed laptop stood between two members that did not reach each other, with no council in reach. One of them exchanged nothing for 30 minutes. Nothing is lost.

**Cause.** A guest has one host, and a member links to a removed peer only for a newer roster.

**Fix.** A guest whose host has no council in reach was already asking after others. After a minute it now moves to one at its own site whose tree has another root, and so carries edits to and fro.
That ends by itself when the trees meet, which a second link would not.

**Cost.** Edits take minutes that way, and the guest opens a local link every minute or two while it lasts.

**Between sites** each move costs a greeting over a satellite, so a turn there lasts two minutes, or fifteen if the new link would be metered. A guest stays while its link has bytes waiting or a transfer under way, so a thin one is not cut off.
That part has had no independent reading, and has not run on real peers.

**What is left.** Edits take up to two turns, and the guest's own shipmates do not see its typing while it is away.

**Independent reading.** On real peers, with packets dropped between the two members, while all three typed and deleted at random. In four runs, two with kills, the texts met within two minutes of their time after the typing. An older program's did not in ten.
Nothing was lost, doubled, out of order or out of sight. In the run where they were traced, all ten edits reported `moved` had lost their neighbour to a member, and without deletes all were `exact`.

**Seen again** in one of 100 voyages at 0.13.0. With no council in reach, an edit had not passed from one ship through a second to a third after eight minutes, of which the ships were linked for about five, at 12 kbit/s. Old copies were crossing all that time. Nothing was lost.
