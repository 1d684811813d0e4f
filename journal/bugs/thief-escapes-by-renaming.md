# A thief escaped `revoke` by changing the name or the site of the laptop, or turned it on another

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `thief_renames_the_laptop`, `thief_takes_a_key_for_its_name`, `revoking_a_name_that_is_a_key`
- Test: `a_thief_who_renames_the_laptop_escapes_no_revocation_and_turns_none_on_another` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** After one line of `config.toml` had been changed, `revoke bo` reported success on a retired namesake. A laptop that took
another's key for its name had that other revoked for good.

**Cause.** Each peer chooses its name and site, and the roster kept only the newest. A word was tried as a key first.

**Fix.** The roster keeps short hashes of every former name and site. A name or a site that a peer has left is refused, with the keys to
choose from (`http/whom.rs`). No name may look like a key.

**Cost.** Two bytes in each line of the roster, and four for each alias, in a new format of disk and wire. Once a laptop has moved away from
a site, retiring or revoking that site takes keys.

**Independent reading.** By reading only. With over 128 aliases a thief makes every name, or every site, need keys until it is revoked. That turns no revocation on another, and keys always work.
