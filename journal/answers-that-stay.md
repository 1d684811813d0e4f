# Answers that were suspected, and stay as they are

Each of these was listed as a false answer. They were judged by reading the code, and nothing was built for them.

| The answer | Why it stays |
|---|---|
| `reach` goes back from `another-site` to `this-peer` after a restoration. | That entry can kill edits that no cut has, and a neighbour then takes them out of its journal. Its earlier word is no proof until it has spoken again. |
| While the council is stuck on a restarted voter, other members say that they cannot see why cleanup waits. | That is true. They name the voters and say to run `status` there, where the reason is. The fuzzer fails any such advice that leads to no cause. |
| A report says `moved` though the neighbour was deleted only after a shipmate had brought the edit home. | Its reason, `neighbour-gone`, is true. Which came first only the carrier could say, and [its forecasts were the root of many false reports](reports-from-receipts.md). |
| A retired laptop's `refused` stays provisional. | A shipmate that is still at sea may bring the edit, and a retired laptop cannot learn that none has it. |
| Disks that were lost together are `confirmed` without what only they had. | If no checkpoint or other disk had an edit, the fleet has the same bytes as if it had never been made. To wait would be for ever, and a warning would follow every lost disk. |
| A taken TCP port shows only in the log. | `status` claims nothing of TCP. A peer that needs it to get through is named as out of contact, which it is. |
