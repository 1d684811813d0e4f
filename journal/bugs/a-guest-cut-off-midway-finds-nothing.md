# A guest that is cut off in its first catch-up answers searches from the little that has come

- Class: wrong
- State: mended
- Found by: the check from outside with `--folders`, seed 618204101, at 5d386a62, as `F3/catches-up-first`
- Cases: none
- Test: `a_guest_whose_host_goes_away_midway_lists_nothing_until_the_rest_has_come` and `a_guest_at_a_camp_lists_what_has_come_and_says_that_it_is_not_all` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A newcomer had the ledger, was not yet admitted, held no checkpoint, and said that its contact had not heard of its ticket. For two spells of about five real seconds it answered searches with 200, nearly all of them empty.
The API's page promises 503 from a peer that is still joining. Nothing in such an answer says that documents are missing. No text was lost.

**Cause.** `is_a_guest_with_a_part` lifted `may_list` once any one document had come and no neighbour had more to give. That was meant for a guest at a camp, which stays so for weeks.
It also fitted a guest whose host goes away midway. `status` then has `folders_arriving`, but a search's answer has no such sign.

**Fix.** A guest lists only once its host has said that it has no more, and then also while that host is away. After a restart it waits to hear that again.
A search of a part is refused too, at a camp as well, unless it asks with `unread=true`, as the page does.
