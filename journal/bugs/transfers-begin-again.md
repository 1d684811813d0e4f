# A transfer that outlasts its contacts begins again for ever

- Class: hang
- State: open
- Cases: `paste_never_leaves_a_laptop_that_is_shut_down`, `base_never_arrives_over_a_backup_link`, `base_under_128_kib_never_arrives`, `base_never_arrives_from_a_sender_that_restarts`, `four_abandoned_parts_stop_all_resuming`, `nine_ships_never_get_a_large_document`, `text-off-for-five-days`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A paste of 1 MB never left a laptop that is switched on for each call, nor did a line in another document. With nine ships, none ever got a large manual.

**Cause.** Progress is thrown away: for changes, for bases under 128 KiB or begun on a link that seemed fast, at a sender's restart, after four days, and beyond eight kept bases or four kept parts.

**Tried.** Nothing yet. One rule could cover all that takes more than a few seconds: progress on disk at both ends, for as long as the receiver needs it, with small edits first.
