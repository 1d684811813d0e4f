# After a settlement was undone, a choice doubled some words

- Class: wrong
- State: mended
- Found by: `fuzz --corrections`, seed 772001404; one seed in 3,000
- Cases: none
- Test: `no_choice_doubles_words_once_a_settlement_is_undone`

**How it showed.** The preview of one side had half a line twice.

**Cause.** A reopened conflict has its sides as text, without ids. They are matched with the passage word by word, in order. Words that the side had in another order seemed to be gone, so they came back, and also stayed as the rival's.

**Fix.** A side without ids cannot be chosen if a word would then stand more often than in either that side or the passage (`seals/choices.rs`).
