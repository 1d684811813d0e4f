# An old disk gave its list at once, and `ls`, `search` and `export` never said that they might be old

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `an_old_disk_lists_nothing_and_is_appended_to_only_once_it_has_caught_up`, `a_lone_old_disk_says_that_its_list_its_search_and_its_export_may_be_old` in `crates/daemon/tests/processes/files.rs`

**How it showed.** While reads got 503, `ls` left out a document that had reached everyone. Alone, the peer exported its old text with no note.

**Cause.** The list waited only for a peer that was joining, and only `cat` looked at `confirmed`.

**Fix.** The list and search wait as reads do, and the page says so. All four commands print the note. `Node::read` gives `confirmed` too.

**Cost.** An old disk with company has no list until it has caught up. A link to a document still opens it.

**Independent reading.** On real peers, one damaged document at the neighbour [held the list back with no limit](list-waited-for-a-document-that-nobody-could-send.md), which is mended.
