# Garbled text can show before its conflict

- Class: wrong
- State: partly mended
- Found by: the story `corrections`, seeds 973756937 and 973756939
- Cases: none
- Test: `rigs/lab/tests/simulated/conflicts/early.rs`, of which `known_issue_letters_that_are_changed_key_by_key_are_unmarked_while_both_laptops_are_off` shows what is left

**How it showed.** Readers got "548" with no conflict, for up to a second of the story, whose clocks run 20 times as fast. With both laptops shut, it stayed so until one was back.

**Causes.** A seal stayed on its author's disk until the edit proved late. And a peer that caught up got the documents that nobody had open there in any order, so a text could pass its seals.

**Fix.** A change to a number, and any replacement of up to 80 characters in one edit, [leaves with its seal](../seals-that-leave-early.md). Every catch-up sends a document's seals ahead of it.

**What is left.** Both of two crossing edits may be of another kind: letters that are changed key by key, or changes to text that no checkpoint has yet. Their conflict shows a round trip after the text, or when one of the two laptops is back.
[Two ways to seal those too](../seals-that-leave-early.md#two-later-attempts) were built. They cost 20 to 80% more bytes for each edit, and each failed another test. For keys that cross at the same moment, [no program can do better](../seals-that-leave-early.md#what-no-program-can-do-and-what-is-only-too-dear) without marking live typing. For the others one could.
A seal follows its edit on the link, so a batch that fills between the two parts them by one batch.
