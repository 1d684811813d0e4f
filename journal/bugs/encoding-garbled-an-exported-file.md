# `--encoding` garbled a file that Driftline had written

- Class: wrong
- State: mended
- Found by: following the manual on real peers
- Cases: none
- Test: `a_file_means_the_same_in_any_encoding_and_with_any_line_ends` in `crates/daemon/tests/processes/saved_files.rs`

**How it showed.** `mirror --encoding windows-1252` made "Tromsø" into "TromsÃ¸" at the first save after an update, and garbled it again at each later one. `import` did the same to a changed file of an export.

**Cause.** Files are written in UTF-8, and the option applied to all files.

**Fix.** A file whose base says that it was UTF-8 is read as UTF-8 for as long as it is valid. A new UTF-8 file with no base and no byte order mark is still read as the option says.
