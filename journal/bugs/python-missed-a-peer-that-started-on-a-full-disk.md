# Python could not find a peer that had started on a full disk

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: `python_cannot_find_a_peer_that_started_on_a_full_disk`
- Test: `test_a_peer_that_could_not_announce_itself_is_found_by_its_settings`

**How it showed.** `driftline cat` worked, and `read` said "no peer is running".

**Cause.** Such a peer cannot write `running.json`.

**Fix.** The client then goes by `config.toml`, as the command line does. Whatever listens there must still prove itself.
