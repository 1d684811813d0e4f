# Checks that changed with the fixes for the operator's tools

| Change | Why it is as strict | Verdict of a reader who did not write it |
|---|---|---|
| `last_copy_of_a_shipmates_log_is_called_sent` also demands that status names the dead laptop. | It only adds a demand. | As strict. The first demand and the set-up are as in the script that found the bug. |
| `an_entry_under_a_former_name_does_not_hide_a_new_local_address` also checks where tunnels go. The transport's tests give their one fallback as a list. | The same addresses, and one more assertion. | As strict. The same addresses are expected, a second fallback would now fail the older test, and shipmates still have none. |
| The test of a volume that fills with markers starts its peer through a shared helper. | The same volume, load and assertions. | As strict. The mount, its size, the load and the assertions are unchanged, and it is skipped in just the same places. |
