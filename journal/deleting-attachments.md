# Deleting attachments

Five cases on real peers ended with a listed file that no disk had. In each, a peer saw an emptied line and no other line with that blob, and deleted it.
The other line was in a table that was late, or that the peer did not hold. The oracle had allowed it: any emptying of the same bytes excused a missing copy.

**The invariant:** the last copy of a file that any member lists never goes, and a peer that calls a file safe is right.

## The rule

1. An operator's emptying is a line of the folder's table, and an *order* in a table that every peer holds.
2. Once those are stable, every member has seen them, and all that it wrote before is in the newest checkpoint. The leader holds that in every folder. If no line has the blob, it writes a *proof*.
3. A peer deletes a blob if all its orders are proven, no line in its sight has it, and it has neither added it nor seen it listed since.

A cut can have half of a commit, so even step 2 would miss a file that is moving. Hence the old line of a move stays, the new one lists its number, and the leader clears it when both are stable.

## Options

| Option | Why not |
|---|---|
| The emptying dooms nothing if its writer sees the blob kept | The operator may not have heard of the move either. It mends the cases, and not their kind. |
| Delete only while holding the newest checkpoint | A peer with some folders never sees the line, and an absent member's restore comes later still. |
| Each peer proves it for itself | Only peers with every folder can, and a camp would keep emptied bytes for good. |
| A camp asks a neighbour | A camp that has only parcels has none. |
| Any peer with every folder writes the proof | Hundreds see stability in the same second. The leader is one, and hears first. |
| A forwarding line that repeats the new one | It doubles what a folder's rename sends. The old line is there already, and a mark has 45 bytes. |
| A note of each id for which a blob was ever kept | One more file for each blob, and ids that are never emptied, as after a revocation, would pin bytes for good. A note is now made only of a blob that outlives a proof. |

## Wrong guesses

- *The new line need name only the line that it replaces in the other table.* The exhaustive search doubled a file in 3 steps: that table may be behind by an earlier rename too. Each line now lists all its forebears. At first it kept only the last 32, and a tester brought a moved file's old line back with that many changes. The older ones now go into a mark.
- *A void line can simply be removed.* It may be the only one that lists a forebear, which then showed again: 11 of 200 seeds. Its mark now keeps the list.
- *A person's change need forestall only the next step of a stray.* A marked line is shown while its heir is on the way, and one seed in 13,000 deleted it while another peer took two steps. All that are ahead are now forestalled.
- *A blob that a start finds whole is durable.* One seed in 3,000 ended a run between a rename and its sync, told another site of the copy, and cut the power. A start now syncs the folder.
- *A delivery, once heard of, stays true.* A proof can take that copy, and the bytes be added again. A note of a delivery now names the emptyings that it came after, and so does the answer.

## How sharp the checks are

`tests/oracle/histories.rs` explores every history of one file and two peers on the real catalog, with three acts and two checkpoints: 712,000 states.
The seeded stories have real keepers on a model of tables and cuts, with moves, emptyings, removals, dropped folders and metered sites. Seeds that fail, of 400:

| Code | Seeds |
|---|--:|
| b07357ca | 240 |
| b07357ca, without the checks of "safe" and of short lists | 63, and 49 of those lose a listed file |
| Deleting on the order alone | 72 |
| A proof as soon as the order is in a cut | 1, and the exhaustive search |
| Not sparing, or trusting any answer | 0. Each has a scripted test |

## What it costs

Space comes back 27 s after an emptying in place of at once, measured on a council of one, and not while a member is away. Removing that member frees it. A fleet of one does not wait.
A removed ship can still restore a file that the fleet has deleted, as it can name a marker that has gone. It then comes back from that ship, or `status` says that nobody has it.
