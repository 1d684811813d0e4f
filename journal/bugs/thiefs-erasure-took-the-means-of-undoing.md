# A thief's order to erase history took the means of undoing its wipe

- Class: security
- State: mended
- Found by: reading the code
- Cases: none
- Test: `a_thiefs_wipe_is_undone_though_it_has_erased_the_history_and_emptied_the_trash`, `another_operator_forgets_a_secret_at_her_own_word_or_after_a_week_and_keeps_the_versions_since`

**How it showed.** With an operator's stolen laptop, a wipe followed by `history erase` or `trash empty` left no peer with the text. Revoking it changed nothing.

**Cause.** Every peer deleted the versions as soon as the order came.

**Fix.** The other operators' laptops [withhold them for seven days](../erasures-and-thieves.md), and a restore to a time uses them once the author is revoked.

**Cost.** An honestly erased secret stays for that week in the files of those laptops, unless their users erase it too.
