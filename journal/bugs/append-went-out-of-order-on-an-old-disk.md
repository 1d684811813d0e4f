# After a restore, `append` wrote an instrument's lines out of order

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `an_old_disk_lists_nothing_and_is_appended_to_only_once_it_has_caught_up`, `append_waits_for_its_earlier_lines_on_an_old_disk_that_has_met_nobody_yet` in `crates/daemon/tests/processes/files.rs`

**How it showed.** The folder was put back while an instrument was piped in. With the shore in reach, the log came to read 1 2 6 7 8 3 4 5.

**Cause.** Edits do not wait for an old disk to catch up, and the end of its text is not the document's.

**Fix.** `append` asks whether the peer still shows its last line, or at first whether it is `confirmed`. If not, it waits for as long as reads do, and for missing lines of its own at least half a minute, since a peer that has just started has met nobody.
An old disk that has nobody to catch up with takes the lines, since they would otherwise be in memory only. They can then come out of order, and `append` says so if it saved the missing ones itself.

**Cost.** One more small request for each batch of lines. On an old disk with company, lines wait in memory as reads do: four minutes, or while the document is arriving. A bare `POST append` does not wait.

**Independent reading.** On real peers, one `append` ran through a kill and a restore three times, and through a lost `data/` twice. All nine lines came once and in order.
