# A fork went unnamed, and the peers of one side lost each other

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `fork_is_never_named`, `forked_stations_lose_each_other`
- Test: `two_sides_that_have_removed_each_other_both_name_the_fork`, `a_side_that_has_retired_the_other_names_the_fork_for_as_long_as_that_one_runs` and `stations_that_are_shut_out_by_a_restoration_go_on_syncing_with_each_other` in `rigs/lab/tests/simulated/forks.rs`

**How it showed.** Two sides that had removed each other never returned, and neither said why. A side that had retired the other said nothing.
Two stations on one side exchanged nothing while the other side was in reach.

**Cause.** Ledgers were compared only on a link, and only with a believed key. With equal epochs no link is made to a removed peer. And the
network knew nothing of forks, so it chose the same parent again and again.

**Fix.** A solicitation of a removed or absent peer says where its sender's ledger ends. So do all solicitations and offers of a peer that has met a fork. The peer with the longer
ledger compares, makes and takes no offer, and tells the other. A retired peer is named for as long as it keeps calling. Two sides that have each *retired*
the other do not call, and are two fleets by their operators' own word.

**Cost.** A byte in each solicitation and offer. With the position in all of them, an edit behind a fall to 2 kbit/s took over a minute in five runs of eight, and in none before. It now does in one.

**Independent reading.** 2,000 fresh seeds of `fuzz --backups` found [one more fork that nobody named](fork-with-a-longer-stranger-not-named.md), now mended.
