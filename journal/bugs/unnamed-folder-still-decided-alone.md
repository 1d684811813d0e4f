# A folder that the roster did not name still decided alone

- Class: wrong
- State: mended
- Found by: an independent tester of the council's fixes
- Cases: none
- Test: `a_voter_that_has_run_since_it_got_its_ledger_gives_way_to_its_copy_too` and `a_lone_voter_decides_nothing_once_its_copy_has_restored_the_council` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** On real peers, a voter that had run since it joined went on deciding after the council had shrunk to its copy. And a lone voter's original folder, started after its copy had
restored the council, decided too, and the fleet forked.

**Cause.** Only a folder that had a ledger at its start could count as unnamed. And a restoration excused every folder of that voter, which then passed for an empty one.

**Fix.** A folder that began empty counts as any other once it has caught up and been named. A restoration excuses only the folder that it was made on.

**Cost.** A lone voter's backup from before its last restoration needs `restore-council`, as a later one does.

**Independent reading.** On real peers, a lone voter's copy restored the council and was then emptied. Beside a peer whose ledger was from before the move, and so named an original folder, it decided nothing
until the last member had answered. One run. Two folders that run at once were only read about. Nothing was found.
