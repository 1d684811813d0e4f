# A replay of saved changes put words in another order than they had aboard

- Class: wrong
- State: mended
- Found by: fresh seeds of `rigs/lab/tests/simulated/leaving_a_thief.rs`, before any release had the replay
- Cases: none
- Test: `the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done`

**How it showed.** "w18 w19" came home where the crew had "w19 w18", and a word stood two places too late.

**Cause.** By reading, a change waited only for the ids that it named, so one laptop's later delete could overtake another's insert beside it. And an insert between two of the thief's characters had no neighbour here.

**Fix.** A change waits for all that its author had seen of the document, and an insert is recorded with sixteen runs on each side. [The design.](../replaying-saved-changes.md)

**Later.** In seed 55310131 of `each_word_comes_home_once_though_the_crew_was_often_apart`, "w6" and "w10" came home as "w w106". An insert that the thief had deleted went after what preceded its left neighbour aboard,
and not after that neighbour. That showed only where two inserts that were typed apart had changed sides.
