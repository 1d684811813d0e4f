# A site stopped being metered when the laptop that said so was removed

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_site_stays_metered_while_the_laptop_that_said_so_is_only_removed`

**How it showed.** One laptop of a camp had `--metered`, and was shut for a week. Its neighbour then fetched every attachment, with no warning.

**Cause.** `Roster::metered` heard only present members.

**Fix.** A peer's word counts until it is retired or revoked, or a later word at its site ends it.
