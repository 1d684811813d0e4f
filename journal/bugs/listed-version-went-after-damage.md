# After history's files are damaged, a listed version can become unreadable though its chapter is sound

- Class: promise
- State: open
- Found by: history's oracle, in 2 of 9,000 fresh seeds
- Cases: none
- Test: `known_issue_after_damage_a_listed_version_can_go_though_it_is_owed` is expected to fail

**How it showed.** In seeds 248082794 and 77827812, an id that had been listed later gave no text, and the oracle held that it was still owed. Both lives have damage to history's files, the first of them four times. No wrong text was given. Both fail in the same way without [the work in pieces](../history-under-strain.md).

**Cause.** Not traced. The first id dates from the start after a damage, so it may name the edge of a gap, which the next damage moves. The oracle may also excuse too little.

**Read further.** In 248082794 the id was given out at the start after the third damage, and read the document's very first text. So it belongs to a chapter that told old changes again, and it went with the fourth damage.
The oracle maps a chapter only to the showings since the telling before, so it may not excuse that id. That is not shown, and nothing was changed.
