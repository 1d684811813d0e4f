# An erasure that a thief cannot hide behind

**The problem.** An operator's erasure must remove a secret from every peer. The same order from a stolen laptop removes the only means of undoing its wipe.
Until the laptop is revoked, the two orders are the same bytes. So either the text survives somewhere for a while, or the wipe is final.

| Option | Verdict |
|---|---|
| Refuse an erasure that covers a large deletion | A guess. A leaked file is large, and a thief can wipe small documents. |
| Wait for a second operator's order | The thief invites one. A ship with one operator could not erase at all. |
| Every peer withholds the versions for a week | The secret would stay on every laptop. |
| Encrypt them for the other operators | The keys are on laptops that hold the text anyway, and members would need a way to send it back. |
| Only the other operators' laptops withhold them | Chosen. Only they can revoke the thief, and they are trusted most. A fleet with one operator keeps nothing. |

Only the chosen one was built. A revocation does not list the versions again, since an honest operator's laptop can be stolen after her erasure. Only a restore to a time reads them.

An emptied document takes no more edits, and the leader may be deleting its text just then. So a restore makes a new document of its name.
