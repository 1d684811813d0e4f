# Settings that were edited while the peer ran had no spare

- Class: promise
- State: mended
- Found by: reading, in an audit
- Cases: none
- Test: `settings_that_were_edited_while_the_peer_ran_come_back_from_their_spare`

**How it showed.** If `config.toml` was edited under a running peer, and damaged before the next start, the older settings came back.

**Cause.** Only a start renewed the spares.

**Fix.** A clean stop does too. After a crash the older spare still stands in, with a warning.
