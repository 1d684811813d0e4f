# Checks that blamed a sound peer

| Check | Seen in | Why it was wrong | What passes now |
|---|---|---|---|
| F2, `rules/catching_up.py` | `lost_cut`, seeds 794120964 and 23077411 | The story empties all three disks that have some text. The rule demanded that text of their next answers, which no program can give, and no waiting would bring. | The lack of a character that only disks had shown which were by then emptied, or put back to before it was written, and that is nowhere once the fleet is at rest. S3 and S7 still judge whether it may be gone. |
| R5, `rules/outcomes.py` | `give_up`, seeds 841493960 and 23077416 | Only a peer that was out for good could report `refused`. The API's page also has that for an edit to a document that was given up. | `refused` with the cause `give-up`, if the record has a `give-up` of that very document that succeeded, and none of its text is in the last text. |
| T1, the stories' last look | `ten_thousand`, seed 23077405 | The rig's own watcher was still reading old changes from its socket, and each counted as a last text. | Nothing more. The rig first lets its watchers read what was sent. One that never gets there is judged as before. |
| The driver's token | `commands`, seed 841493963 | A thread kept a token that it had read from a damaged file. | Nothing more. It reads the file again after a 400 or a 401. |
| The simulator's retries | `fuzz --folders`, seed 2701090587 at df0ec23d | A client retried a saved edit after 43 hours. A peer promises to know an id for 24. | Such a retry is not sent, as was already so after a lost disk. |
| The simulator's record of arrivals | `fuzz`, seed 298 at 5889880b | A peer took an edit in the last turn of a clean stop, synced it and acknowledged it. Nothing looked at it after that turn, so "everyone has it" seemed false. | Nothing that is untrue: what a peer holds at a stop is recorded, if its last sync succeeded. |
