# What changed while a folder was dropped is dated before the drop

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: `the_history_of_a_folder_that_is_joined_again_begins_anew` in `crates/daemon/tests/processes/folder_history.rs`

**How it shows.** `cy` joins at 14:12:34, and later drops `manuals`. At 14:14:11 `ada` appends a line to `manuals/d2.md`. At 14:14:59 `cy` adds the folder again.

    $ driftline diff manuals/d2.md
    # unknown typed "…", 2027-01-08T14:12:34Z

That is before the line was written. `history` lists the version with nothing under WHAT, and its JSON has `added` 0. Another document's line, which was still in the neighbour's journal,
is dated by its arrival, as the manual says. It was not tried, but `restore --before` for any time since 14:12:34 should then keep the line, and so would keep a wipe.

**Cause.** By reading only. In `Progress::date`, in `crates/node/src/chronicle/progress.rs`, "a gap has the serial after the last chapter's", and its time is taken from that serial.

**Mended.** A dropped folder leaves no gap, since [its history begins anew](history-of-a-folder-joined-again.md). A gap that damage or a full disk leaves is still dated by its earlier side.
