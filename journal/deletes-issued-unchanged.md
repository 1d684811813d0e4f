# A delete is issued again unchanged

## The problem

A stranded delete was issued again without the targets that a cut had deleted, since no edit might name a purged marker. From then on it rested on its rival.
If a write-off took the rival, [the text came back](bugs/delete-is-lost-with-its-rival.md), though the delete was still on every disk.

## Options

| Option | Result |
|---|---|
| The author keeps the targets, and deletes them again (`reports/rivalled.rs`) | It fails if the author is retired. |
| The claim lists them too | It bred [a hang](bugs/claim-with-many-rivals-outlasts-each-contact.md), then a limit of 4 kB, and missed deletes that need no claim and rivals that come after one. |
| **A delete skips missing targets, and keeps all that its basis holds** | Chosen. |

Our wrong guess was that keeping the targets "would break the rule on which purging rests". That rule is needed only for inserts, whose place depends on the marker.
A target in the delete's basis cannot arrive later, so each replica has it as text, as a marker or not at all, and shows the same afterwards. A target outside the basis that the copy
lacks is still left out: it could arrive, and replicas would differ by the order of arrival.

The same holds for a client's delete of text that a colleague had deleted a moment before (`delete_again`). It no longer takes a pass over the document either.

## What went and came

Went: the claim's list and its limit, and every member's search for those targets after a write-off. Came: `nameable`, of 12 lines.
`rivalled.rs` stays, for a delete whose new version is destroyed as well.

The list's field stays in `Claim`, empty. The ledger's marks are hashes of entries, and two voters may apply one entry on either side of an upgrade.

## What no program can mend

If damage destroys every member's copy of both deletes, and the author is retired, the members' disks are as they would be had the ship never deleted anything.
The text is then back, and both authors get a loss: `a_destroyed_delete_that_needed_no_claim_is_reported_lost_with_its_rival`.
