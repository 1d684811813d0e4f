# A return to an emptied folder, or a large `bring-back`, killed a peer at each start

- Class: crash
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `many_texts_that_wait_are_each_written_once_and_open_in_order`, `texts_that_waited_in_store_format_21_go_on_waiting`

**How it showed.** A removed ship had renamed 500 logs of 40 kB, which the shore emptied from the trash. On its return it asked for up to 3.9 GB at once, and with 2 GiB it aborted, again at each start.
`revoked-edits bring-back` of 12 MB and 300 small documents took its holder 7.3 GB and 40 s.

**Cause.** All the texts that wait to be put back shared one slot, which was written whole for each one that was added. So one commit had 500 ever longer copies of the list.

**Fix.** Each has a slot of its own, which folder format 13 converts to. A commit of 4 GiB, whose length would have been cut in silence, now stops the peer before anything is written.

**Also tried on paper.** Writing the list once for each commit ends the crash, but each of the 500 later steps would still write all 20 MB.

Putting many documents back is [still slow](putting-many-documents-back-is-slow.md).
