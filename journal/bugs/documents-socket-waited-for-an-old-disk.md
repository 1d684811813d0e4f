# A document's own socket was refused while an old disk caught up

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: none
- Test: `a_socket_waits_for_an_old_disk_to_catch_up_unless_it_is_an_editors` in `crates/daemon/tests/processes/files.rs`

**How it showed.** With two copied disks in contact and nobody to vouch for them, `/v1/docs/log/live` got 503 for minutes, though sockets never wait for that. `/v1/live` worked.

**Cause.** It read the document, to refuse one that is not there with a status.

**Fix.** If that read has to wait, it asks only whether the peer holds a copy.

**Cost.** None. Both kinds of socket [now wait alike](old-disk-passed-for-current.md), unless an editor gives `even_if_old`.

**Independent test.** With two old disks in contact, the socket gave the text as not `confirmed`, saved an edit, and brought the missing line once its holder was back. A document that the disk lacked, and an empty disk, got 503. No finding.
