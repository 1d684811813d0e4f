# The documented way to change the token left the old one valid

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_restart_ends_a_token_that_was_deleted_or_replaced` in `crates/daemon/tests/processes/service.rs`

**How it showed.** After `rm api-token`, `restart` and `stop` said "cannot read api-token". The peer ran on with the leaked token. With another token in the file they gave up after a minute.

**Cause.** A stop needed the running peer's token, even if no peer ran.

**Fix.** A folder that is not locked has no peer to stop. If the peer does not know the folder's token, the command writes a `stop-token` there, shows it, and deletes it. That token opens only `POST /v1/stop`.

**Rejected.** A signal to the process in `running.json`: after a kill that number may be another program's, and Windows has no such signal. A stop with no token once the file is gone: any local user could send it.

**Cost.** One small write, and only in that case.
