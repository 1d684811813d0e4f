# The reason for a retirement could command the terminal of whoever read it

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `reason_commands_the_terminal`
- Test: `nobody_s_text_commands_the_terminal` in `crates/daemon/tests/processes/privacy.rs`

**How it showed.** `status --wait` on a retired peer printed an escape sequence that sets the clipboard.

**Cause.** Each command escaped others' text for itself, and errors did not. Nor did `cat`, and `--json` let the control characters above
126 pass.

**Fix.** All lines and errors are escaped where they are printed. `cat` escapes when it writes to a terminal, and is exact otherwise.

**Cost.** None.

**Independent reading.** Read the change, and found nothing.
