# Among over 10,000 mirrored files, one line of a long log takes minutes

- Class: hang
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_line_that_is_added_to_a_long_log_is_no_editors_save_among_any_number_of_files`

**How it shows.** One line that was added to a log of 100 MB took 90 s of processor, and 268 s on a loaded machine.

**Cause.** Only 10,000 files had a tripwire. Without one, `echo >>` is read as an editor's save, and held against every version line by line.

**Fix.** A file of 256 KiB or more always gets one. The time at 100 MB has not been measured again.

**Left.** A line still costs the whole log, [as it does among few files](../many-files.md). Other systems than Linux have no tripwires.
