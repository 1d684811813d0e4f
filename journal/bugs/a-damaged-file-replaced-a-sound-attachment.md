# A zeroed, cut or half-written file replaced a sound attachment

- Class: lost
- State: mended
- Found by: an independent test with ordinary photographs and files
- Cases: `zeroed_picture_replaces_the_good_one`, `attach_takes_half_a_file`
- Test: `a_zeroed_cut_or_unfinished_file_replaces_no_attachment`

**How it showed.** A picture that a power cut had zeroed replaced the good one everywhere. `attach` took 50 of a scan's 120 kB while it was being written.

**Cause.** Only an empty file was refused, and `attach` did not ask for writers.

**Fix.** A replacement is refused if it is all zeros, if each of its sectors is the old one's or zeros, or if a PNG, PDF, ZIP or JPEG lacks its closing mark. `--replace` takes it. `attach` refuses a file that has a writer.

**What is left.** A new version in another format that is cut short cannot be told from a short one. The old one is then in the trash.
