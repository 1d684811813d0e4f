# A moved line undid a delete, or stood twice, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `no_line_is_back_or_doubled_without_a_mark`, `a_line_that_is_moved_below_the_next_is_marked_if_a_rival_has_deleted_both`, `a_moved_line_is_not_marked_only_at_its_old_place`

**How it showed.** Apart, one moved a line and another deleted it. If either had also deleted a line beside it, the line was back with no conflict.
The new test has two people each delete or move one or two of seven short lines. 28 of 400 seeds left a line back or doubled, unmarked.

| Cause | Fix |
|---|---|
| The mover held only intact seals against its note of the line, and found the line's old place by its neighbours. | Any seal counts that spans the line's own marker and does not name the line. |
| The deleter counted only an intact seal that had only added. | Any that has added the line counts, but a settlement's. |
| To mend a seal hides which lines its author had deleted, and could retire the note. | An author looks for moved lines before it mends. |
| A seal that says its author cut a line was passed over, as a mended one must be. | One that its own author has published counts. |
| The note has the key of its edit's wording, and was retired when that answered a conflict. | It is retired only by its own dispute. |
| A line of under 30 characters that both moved stood twice, and was passed over. | One copy is marked, if each author has added one and neither is an entry. |

**Seen.** None of 1,600 seeds leaves such a line. The real case with two deletes still failed when 3 of them did, since the test then made no move in one edit.

**Limits.** Markers with no text between them have one position, so their order is guessed from their ids. A removed ship's delete is found by the line's neighbours, as before, once its marker has gone.
