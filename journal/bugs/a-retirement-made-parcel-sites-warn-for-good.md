# After any retirement, a camp on parcels and its base warned for good of files that the other has

- Class: wrong
- State: mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `parcels_end_the_doubt_that_a_retirement_casts_on_what_crossed_by_link`

**How it showed.** Both ends said that no other site had their own files, though those had crossed by link before the camp left. No exchange ended that.

**Cause.** A retirement voids what a site has noted of its deliveries. It asks again, but only over links.

**Fix.** A pack from a site in such doubt says so. The other then writes the line with which it would acknowledge an enclosure, for each file that it has of that site or of a departed laptop.

**Cost.** About 20 bytes for each such file, once, to every site.
