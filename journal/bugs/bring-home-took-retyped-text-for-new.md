# `bring-home` took an emptying for a delete, and restored text for new

- Class: lost
- State: mended
- Found by: an independent test of forks
- Cases: none
- Test: `neither_a_retyped_passage_nor_a_blank_document_undoes_work_on_this_side`

**How it showed.** The abandoned side had emptied a document and listed it again. `bring-home` blanked it here. Where that side had undone a wipe, or put emptied text back, this side's corrections were undone.

**Cause.** It goes by ids alone. An emptying deletes as a person does, and a restore types the old words under new ids.

**Fix.** It holds two kinds of edit back, prints them, and fails with the advice to keep the folder. One is the delete of all the shared text of a document that has been renamed, trashed or restored there.
The other is a passage that was replaced by mostly the same words, in a document that this side has changed since the fork.

**Why it does not merge those.** Both sides may have purged what they deleted, so neither has the text that they began with. A difference may be either side's.

**Cost.** A person compares such a passage by hand.
