# Changed checks: returns

| Commit | What changed | Verdict |
|---|---|---|
| 1d04ce5 | After ten minutes of contact, the fuzzer's operator gives up a document that is damaged on every member. | Right, since that is the advice, and as strict while any member has a sound copy or the seed spares one. The wait must still end. It no longer asks that copies which are all damaged mend one another, which the calm never asked either. |
| a75d164 | The lab's `is_true` knows `Cause::Expelled`. | Was laxer: any peer that was not running could be called expelled. Now some peer must have read so in a ledger. |

The mend of [a delete that is lost with its rival](../bugs/delete-is-lost-with-its-rival.md) changed two rules in the lab's `check/document.rs`:

- After a write-off, a peer may make a change that no client asked for, if that only deletes what its own other changes were meant to.
- Before the end of a run, a re-issued delete may leave out the targets of a delete that is written off or given up. At the end it may not, as before.

A second reader's verdict: both are needed, and no wider than that. Neither applies to a history with no write-off or give-up, and the last texts are judged as before.
