# Changed checks: a typist's sync, and logs that are written over

**This was [taken out again](../what-was-taken-out.md).**

By the author of the changes. They have had [a second reader](since-b400a554.md).

| Check | Before | Now | Why |
|---|---|---|---|
| The checker's look after each poll (`Fleet::hear`) | Put off while any promise was unsynced | Put off only while packets are held. Observations leave with the packets. | A peer now sends while its own change is being synced. The checker learned too late what it held and had issued, and failed 3% of seeds for that. It looks more often than before, and no rule changed. |
| `an_old_table_is_a_loss_also_if_the_other_log_seems_to_follow_on_from_it` | Told the emptied log by the length of its file | By its frames | An emptied log keeps its length. This only checks the test's own set-up. |
| `a_power_cut_and_then_any_harm_to_one_file_loses_no_commit` | | Also draws reused logs and padded commits | They are new. Its demands are the same. |
