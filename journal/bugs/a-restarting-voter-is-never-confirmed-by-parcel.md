# By parcel, a lone voter that restarts often is never confirmed

- Class: hang
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_lone_voter_is_confirmed_by_one_exchange_whichever_laptops_make_it`

**How it shows.** It happens if restarts come more often than two exchanges take.

**Cause.** Each start needs a confirmation, which took two rounds. The voter had to pack and unpack itself, and every laptop of the camp had to do both twice. If a shipmate did the post, no number of exchanges would do.

**Fix.** Shipmates carry the question and the answers, each answer with a tag that only its two ends can make. One that has no seat has no term to move, so its answer does for both rounds. It takes one exchange, by any laptops.

**What is left.** A voter that restarts during every exchange. It cannot tell a restart from a rollback of its disk, and an answer to an earlier life's question would let a disk that has gone back decide again.
Only a question from this life rules that out. A second voter in contact ends the wait.
