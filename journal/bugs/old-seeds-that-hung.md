# Some old seeds and soaks hung, and were never traced

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: `a_wait_for_a_quorum_outlasts_its_advice`
- Test: that case, which is expected to fail. It replays the first seed of the list, shrunk: the whole seed has since got a history that passes

**How it shows.** Two fuzz seeds spun in a save, and two soaks in `mirror`. In six seeds, trees never met or a council could not be restored. [The list](../untraced-seeds.md) has them.

The cause has not been traced.

**At dc5297b0** six of the eight seeds pass, which proves no fix. 1710000846 still fails as listed, also at e63e2eff. It shrinks to eight steps: two revocations, a partition, a transfer that is cut short and a ledger that outgrows a thin link are the faults.
Its whole run also ends with peers that lack each other's edits, and one text of seals that the checker did not expect. In 1710001406 a removed peer stayed out of contact, unlike in the list. That was [another bug](strained-peer-left-each-parent-before-its-ledger-came.md), and the seed passes at e63e2eff.
