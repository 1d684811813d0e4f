# A guest that is cut off in its first catch-up answers searches from the little that has come

- Class: wrong
- State: open
- Found by: the check from outside with `--folders`, seed 618204101, at 5d386a62, as `F3/catches-up-first`
- Cases: none
- Test: none

**How it showed.** A newcomer had the ledger, was not yet admitted, held no checkpoint, and said that its contact had not heard of its ticket. For two spells of about five real seconds it answered searches with 200, nearly all of them empty.
The API's page promises 503 from a peer that is still joining. Nothing in such an answer says that documents are missing. No text was lost.

**Cause,** by reading only. `is_a_guest_with_a_part` lifts `may_list` once any one document has come and no neighbour has more to give. That is meant for a guest at a camp, which stays so for weeks.
It also fits a guest whose host goes away midway. `status` then has `folders_arriving`, but a search's answer has no such sign.
