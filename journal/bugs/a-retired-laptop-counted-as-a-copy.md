# Replacing two laptops lost attachments, since a retired one still counted as a copy

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Tests: `a_retired_laptop_is_no_copy_though_its_site_has_another`, `a_retirement_casts_no_doubt_on_the_files_of_members_elsewhere`
- Cases: `replacing.py a_retired_laptop_counts_as_a_copy`

**How it shows.** The camp's laptop is replaced as the guide says. Its successor is metered, or is still fetching. The base says "All are safe", and is replaced in its turn. No disk has the file.

**Cause.** The note that another site has a file does not say who. It was doubted only after an emptying, or when the author's whole site had gone.

**Fix.** Each retirement or revocation voids those notes, and the peer asks again. That leaves out files whose adder is a member at another site, since it keeps what it has added. A shipmate that has had an answer since the same events passes it on.

**Not chosen.** Doubting every file would have each site ask about all of them at each departure. Naming the holder in each answer would be exact, but the notes on disk have none.

**Cost.** After a departure each site asks once about its own files and the departed laptop's. A site with no link cannot ask, so it warns of the departed laptop's files that it has fetched.
