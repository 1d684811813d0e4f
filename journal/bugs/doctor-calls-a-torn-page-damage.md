# After a plain power cut, `doctor` can say that the disk may be wearing out

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_page_that_a_power_cut_has_torn_in_one_file_is_no_damage`

**How it shows.** On ext4 with blocks of 1 KiB, 5 of 82 cuts tore a page of a log. `doctor` called that damage, and exited with 1. Nothing was lost. Where pages are written whole, none of 264 cuts did so.

**Cause.** `Reading::is_damaged` counts a spoilt page even in the last commit, which nobody was told of.

**Fix.** If the tally was not closed and its volume has been mounted again, a page that the unconfirmed commit may have been writing can be spoilt in one of the two files. After a clean stop or a kill that is still damage.
The test tears pages in memory. The cuts on ext4 have not been run again.

**Limit.** A page that is torn in both files still counts as damage, since those bytes could also be a confirmed commit that is lost.
