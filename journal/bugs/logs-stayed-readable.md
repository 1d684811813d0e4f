# The logs and the rules of the link stayed readable by every user

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_start_makes_the_logs_and_the_links_rules_private_again`

**How it showed.** After a copy had opened a folder to all, a start made its secrets private again, but not `log.old` or `link-rules.json`.

**Cause.** The list of files lacked them, and `log` and the two files of usage.

**Fix.** A start makes those private too. It goes on if it may not, since a service manager can own the log.
