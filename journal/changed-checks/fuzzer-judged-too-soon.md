# Changed checks: six seeds in which the fuzzer was wrong

By the author of the changes. Each seed was traced first, and the product had done nothing wrong in it.

| Seed | What the fuzzer did | What it does now | Why that is as strict |
|---|---|---|---|
| 172126884 | It credited an edit to a disk only once all writes of the same poll were durable. [A kill came between](../bugs/reissued-edit-is-said-to-be-elsewhere.md). | It reads what a power cut would leave of a dying peer's disk. | Only changes that are found there are credited. |
| 945385505 | It read a text, and edited that by position with no base. An overdue refresh had changed the text in the read's own poll. | It reads again if the revision has moved. | The edit must still give exactly the text that is due. |
| 1375012527 | Its operator looked once, after five minutes, for a status that asks to restore the council. On 4 kbit/s the empty disks took nine minutes to get a ledger. | If nobody asks yet, it waits for those ledgers, and looks again. | It still does only what a status asks. That wait is new, and has an hour of its own. |
| 3714457029 | A voyage demanded final reports of a revoked peer on a metered link, half a minute after it came into reach and before it had heard of its revocation. | It waits for that, as a storm's verdict does. | The demand is the same, also if the peer never hears. |
| 3112892844 | It skipped a peer's notices if the newest had the number that it knew. After damage and a start, a new notice can have an old number. | It reads them after every start. | It sees every notice that it saw before. |
| 877331314 | It demanded a report of a loss from a carrier that [still showed the edit](../bugs/twice-damaged-carrier-reports-no-loss.md). | It asks the running peer whether it shows it. | This one demands less, of just that case. It already went by the peer's version in the same way. An author owes its report as before. |

One check is stricter: a peer may not lose a change once a watcher has been told of it, whatever it says of its syncs.
