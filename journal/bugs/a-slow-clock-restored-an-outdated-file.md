# With a clock that is behind, `trash restore` brought back a file's outdated version

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `the_last_to_be_deleted_is_the_first_in_the_trash_though_its_deleters_clock_is_behind`

**How it showed.** One laptop replaced a picture. Another, an hour behind, deleted it and undid that, and got the old picture.

**Cause.** The trash is in the order of the deleters' clocks.

**Fix.** A deletion is stamped no earlier than any file of that path in the trash, as an addition already was beside its rivals.
