# After a folder had been copied, other users could read the password of a proxy

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `proxy_password_after_a_copy`
- Test: `a_start_makes_the_settings_private_again_for_the_sake_of_a_proxy_s_password` in `crates/daemon/tests/processes/privacy.rs`

**How it showed.** After `chmod -R a+rX`, a start made the key and the token private again, but not `config.toml`.

**Cause.** That file was not on the list of secrets. Nor was the last sign-in link.

**Fix.** Both are.

**Cost.** None.

**Independent reading.** Read the change, and found nothing.
