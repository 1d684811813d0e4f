# A journal's entry referred back into a flush that damage had taken

- Class: promise
- State: mended
- Found by: a script that was meant to repeat fuzz seed 2083058894 at d614c6e3
- Cases: none
- Test: `an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author` and, for the seed itself, `an_edit_whose_entry_refers_into_a_lost_commit_is_reported_and_comes_with_its_author` in `rigs/lab/tests/simulated/damage.rs`

**How it showed.** Damage hit a running peer. It ran on, and synced another edit from a shipmate, who then stayed away.
After its next start it did not have that edit, though no damage had touched those bytes. So the others lacked it until its author was back.

**Cause.** An entry for another's change names only [the last change of its stream](../short-entries.md), and that one was gone. There are two ways to lose it.

1. *In the seed,* a commit was unreadable in the log and in its copy. That is the stated price of short entries: others' changes in the 4 KiB after a hole may be unreadable. The peer reported a loss, and the author still had the edit.
   The checker allowed for it after a hole in a journal, and not after one in the log. So the check was wrong.
2. *In the first script,* the change was in a layer. Layers go with the store's head, and leave no hole. By reading, that could be worse: with a still older change of the stream in the journal,
   and over 256 ids lost in between, the entry would have been read under the wrong ids.

**Fix.** For the second, a journal's writer forgets its tips at each flush. For the first, the checker excuses another's change only if the peer took it after the damage, the store reports a loss,
the change cannot be read, and damage has taken an earlier change of its stream to its document.

**Cost.** About ten bytes for each stream that writes to a document, once in each flush. To end the first way too, no entry could refer across a commit, and a keystroke would take 17 bytes on every disk in place of 7.

**Wrong guesses.** The trace has a renaming, and a re-issue of that very edit, and both were suspected. Then the lost head was. Its script failed, and passed with the fix, but the seed still failed.
