# A replay of saved changes can put words in another order than they had aboard

- Class: wrong
- State: open
- Found by: fresh seeds of `rigs/lab/tests/simulated/leaving_a_thief.rs`
- Cases: none
- Test: none

**How it shows.** With `FIRST=172151834`, `replaying_and_comparing_agree_where_the_thief_has_done_nothing` gets "w18 w19" where the crew and the comparison have "w19 w18".
With `FIRST=172151857`, `the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done` gets a word two places too late.

**Cause.** Not traced. By reading, a change waits only for the ids that it names, so one laptop's later delete can overtake another's insert beside it. And an insert between two of the thief's characters has no neighbour here.

**To try.** Have each change wait for all that its document had seen, and record the nearest neighbour of each other author. Both change what is stored.
