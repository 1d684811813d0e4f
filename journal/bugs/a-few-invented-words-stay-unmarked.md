# About one invented word in 500 stayed without a conflict

- Class: wrong
- State: partly mended
- Found by: `fuzz --corrections`, seeds 2541274180, 2541276163 and 2541276511, which fail at d8b544b4 and at f3032c91
- Cases: none
- Test: `every_word_that_nobody_wrote_stays_under_a_conflict_while_people_go_on_correcting` and the tests after it in `crates/protocol/src/seals/tests/voyages.rs`

**How it showed.** In 3,000 seeds, merges made 1,438 words that nobody wrote. Three of those lay under no conflict in the end.

**Causes.** Each seed had its own, and a model without peers found more.

| Cause | Fix |
|---|---|
| An edit to one end of a conflict left its seal spent or intact, though a garbled word stood at the other end. The first seed. | Such a word gets a seal of its own. |
| Two seals were joined, and a word that one had checked became the unchecked inside of the other's paste. The second seed. | What either had checked stays checked. |
| A ship deleted the end of a text, and its seal took what rivals had put there for appended lines. The third seed. | Those rivals object. |
| Only a rival's answer marked a word, and the conflict had three sides already, or the document was crowded. | Such an answer is never held back. |
| A side was partly the merged text, so typing a key and taking it back "chose" that side, and settled the conflict. | No edit settles one while it leaves a garbled word. |
| A seal took over an older one's additions, and passed for undone or already seen by those. | Only its own last edit counts for that. |
| A paste that had lost its last character was intact whatever followed. | Whoever deletes that character seals the passage anew. |
| Two people who were apart each deleted a character by which an open conflict held its place. | The first such delete gives each garbled word a seal of its own. |
| Keys made a passage read as a side that had a garbled word, since that side was partly the merged text. | A side proves no word that one seal has otherwise and none has written so. |
| A seal that had lost its bounds had cut off half of a prompt author's word. | That author objects. |
| A late seal at the end of a text took a piece of a rival's word for an appended line, or had lost the neighbour that bounded it. | Whoever typed the piece marks it (`seals/strays.rs`), and keeps the wording of an entry that was typed key by key. |
| Lines whose paste had been cut at one end were intact whatever ran into the other. | Each end is excused by itself. |
| A delete passed for the taking back of an addition, though only an answer or the inside of a paste had added that text. | It is sealed as a delete. |
| A garbled word was proved by the wording of a later edit, or by a paste that others had changed. | Neither proves it. |

**Seen.** `fuzz --corrections --seeds 20000 --first 3860507463` passes, with 9,702 invented words, on the seals of 0713a064. 139 times one was unmarked while a laptop was still shut.

**What is left.** The model invents words about a hundred times faster. In 80,000 fresh seeds it found 4 of 235,218 before the last four fixes, and in 80,000 others 1 of 237,092 after them.
In that one, seed 1842008302, a conflict with three sides covered the word only because it began at the space after it, and a key then parted the two.
In texts of a few words, 80,000 fresh seeds left 2 of 169,900: seeds 31009566 and 31063739 of `so_does_each_in_a_text_of_a_few_words`. Both pass if `strays.rs` also suspects any rival where a wording has lost a letter that it found. What that would mark needlessly was not measured, so it was left out.

`every_word_that_neither_had_lies_under_a_conflict_though_only_one_side_is_sealed` let one word in 200 pass for a time. It again allows none, and 100,000 seeds with 77,250 invented words pass.
