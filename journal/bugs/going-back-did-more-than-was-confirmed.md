# Going back in time did more than was confirmed

- Class: lost
- State: mended
- Found by: an independent test of the page
- Test: `going back in time spares a line that was written after the preview, and says so`, `what_has_changed_after_the_preview_is_left_alone_until_the_next_preview`, `a second Enter in %s does not confirm the preview`, `a_version_is_not_restored_over_an_unseen_one_or_in_the_trash_and_a_new_name_is_said`, `a document that is deleted for good takes no typing`

**How it showed.** "Restore 29 documents" restored 30, and took out a new line. A second Enter skipped the preview. A restore in the trash looked done, new names went unsaid, and an emptied document took typing.

**Cause.** The second request planned anew, and the confirming button was the form's default.

**Fix.** Each previewed change has an id, and no other is made. The command keeps nothing between its two runs, so the peer keeps those ids. At first it had them in memory, and an independent test found that a restart then let `--yes` take out unseen text. They are now on disk. `--yes` with no preview at all is an order to restore everything, which scripts rely on. The button inherits neither the focus nor Enter. A restore in the trash is refused, and replies give the present names.

The test of typing in an emptied document also passes at 1018d544, so that part of the fix is unproven.
