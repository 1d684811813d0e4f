# A peer erased its own last readable copy of an edit

- Class: lost
- State: mended
- Found by: an independent trace of `driftline-lab fuzz`, seed 2579587306 at 9e573b87
- Cases: none
- Test: `no_flush_empties_the_log_that_has_the_last_copy_of_an_edit` and the others in `rigs/lab/tests/simulated/leftovers.rs`, `an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author`, and on real peers `edits_that_damage_takes_from_the_table_come_back_from_the_older_log`

**How it showed.** In the simulator, blobs vanished under a running peer, the store's head among them. Two keystrokes could then be read only in the older log, which the next flush emptied. The next start reported `unknown` losses.

**Cause.** There were three. A flush read back only the head before it emptied the older log. A start that had a head never looked at that log. A start without one deleted the layers unread.

**Fix.** All in `store/leftovers.rs`. Before a log is emptied, the blobs that have its changes are read back against their checksums. If one differs, the commit fails and the peer is opened again.
A start gives the older log's changes to each document whose journal or stranded changes are damaged. Without a head it searches the layers for sound blocks, whose checksums show their slots.

**Cost.** Each flush reads back the journals' part of the one before, which is 2 to 8 MB at most unless a journal was written anew. A start after a crash goes through the older log too.

**What is left.** The kernel may answer a reading from its cache. Damage that comes or shows after that log is emptied destroys the only copy on this disk. The older log does not stand in for a base, whose edits a majority of the voters have had.

**Considered.** To keep the last flush in memory would mend without a restart, but take as much memory again.
