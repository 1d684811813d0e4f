# About one invented word in 500 stayed without a conflict

- Class: wrong
- State: partly mended
- Found by: `fuzz --corrections`, seeds 2541274180, 2541276163 and 2541276511, which fail at d8b544b4 and at f3032c91
- Cases: none
- Test: `every_word_that_nobody_wrote_stays_under_a_conflict_while_people_go_on_correcting` and the tests after it in `crates/protocol/src/seals/tests/voyages.rs`, of which `known_issue_a_word_can_lose_its_mark_when_keys_delete_the_rest_of_its_conflict` shows what is left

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
| A rival deleted only a letter that a wording had found. | That wording's author looks for pieces then too. |
| A conflict had three sides, so the typist of its first word gave none, and that word passed for a later one. | No word does in a conflict that is full. |

**Seen.** `fuzz --corrections --seeds 20000 --first 3860507463` passes, with 9,702 invented words, on the seals of 0713a064. 139 times one was unmarked while a laptop was still shut.

**What is left.** The model invents words about a hundred times faster. After the last two fixes, 40,000 fresh seeds of short texts left none of 84,455, and 27,000 of long ones left 2 of 79,342: seeds 6004359 and 6003638.
In both, keys delete the rest of a conflict and leave one garbled word of it. To call every word garbled that no side has was tried, and marked neither.

`every_word_that_neither_had_lies_under_a_conflict_though_only_one_side_is_sealed` let one word in 200 pass for a time. It again allows none, and 100,000 seeds with 77,250 invented words pass.
