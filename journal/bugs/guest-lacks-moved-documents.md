# A guest never gets a renamed folder, and at a camp cannot list

- Class: wrong
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_guest_gets_the_documents_that_were_moved_into_its_folder` and `a_guest_at_a_camp_lists_what_has_come_and_says_that_it_is_not_all` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A guest that chose a folder which had once been renamed listed nothing. One that chose all, beside a host with few, got 503 for its list and searches.

**Cause.** Moved documents are joined from a list, which was asked for and sent only on a link that is fed both ways. And the list of documents waited for a checkpoint that a partial host cannot give.

**Fix.** A guest asks, and its host sends the list. A guest that has got all that its host can give lists that, with `folders_arriving` true, so `export` still fails after writing it.
