# A conflict of some megabytes killed a peer of 256 MiB, also at each start

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: `large_texts.py two_replacements_of_a_large_text_kill_the_peer`, `large_texts.py deleting_a_wide_conflict_kills_the_peer`
- Tests: `a_wide_conflict_is_reviewed_and_deleted_in_a_few_times_its_text`

**How it shows.** Apart, two peers each replace a text of 7.5 MB. When they meet, one aborts, and again seconds after each start. Deleting a conflict of 14 MB does the same once.

**Cause.** To find the words that nobody wrote, a peer first listed every word of the conflict, at 40 bytes and a string each, and then every word of each wording.

**Fix.** Words are looked at one by one, and a wording's are kept as hashes. On real peers the two cases now peak at 145 and 129 MiB. Without a limit they took about 300.
