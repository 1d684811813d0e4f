# Fuzz seeds that are not traced

A change to the protocol gives each seed a new history. So these replay only on their commits, and that they pass later proves nothing.

| Commit | Seed | What failed |
|---|---|---|
| 54b41744 | 1710000846 | A wait for a quorum went on after its advice was followed. A metered peer stayed beneath a voter that was cut off, and never linked to the two others. |
| 54b41744 | 1710001406 | All five disks were old or empty. The voters rightly asked for `restore-council`, which the fuzzer's operator never ran. |
| 54b41744 | 1720001322, with `--folders` | A join waited with no true reason. Both full peers were damaged and held no checkpoint, and the only voter lacked folders. |
| Shortly before 9527ebd2 | 781252, with `--folders` | After `restore-council`, the voter read a child no further, as untrusted. That child got no ledger for 10 minutes. |
| Shortly before 4d5fa6cd | 319912398, with `--folders` | A lone voter that held only some folders could not restore the council. |
| Shortly before bfdb181a | 790500, with `--folders` | Two trees never met. |
| dc5297b0 | 9140007, with `--folders` | A member said that a returning camp was out of contact. The two had a link for 20 s in every 140, and no other peer in reach. Whether the link should have stayed is not known. |
| Shortly before 3a68a2c3 | 1635057584 and 1635058246, by the threads' stacks | Each had not ended after about 16 minutes of processor. Both were saving an edit: one in `Clash::read_sides`, one in `published::rewrite`. |

Also untraced: of 20 soaks of real peers near 06d3cf54, four had a line doubled by `import` or `mirror`, one a garbled line, and four a text called fresh while cut off.

Of 20 soaks near 3e0c48a2, on a very busy machine, two hung with the peers that ran `mirror` spinning. The others broke no promise of history, but some broke S5, T2, T5, W3 or M7. None of these is traced.

The story `camps_and_a_write_off` breaks T4 in 6 runs of 17 at 93a375ff, and in 5 of 7 near 159505ca; seed 239528466 did so every time. Camps with sound disks get reports, `exact` in those that we read, for edits beside written-off text.
At 1018d544 it did so in 22 runs of 25, always as `beside-a-dead-edit`. That is [known](bugs/bystander-waits-for-a-claim.md): a write-off withdraws every edit beyond its cut.
One earlier run also had a false `unchecked`. It left no record, and none of those runs had one.

Twenty more soaks near 577d7293, seeds 753100 to 753119, ran on a machine with four to eight times more work than cores. None hung, and none broke a promise of history. These are the other breaches:

| Promise | Seeds | What is known |
|---|---|---|
| T2 | 753102 | A save in a mirror replaced one line, and typed the next one again, which another peer's import had just typed anew. |
| S5 | 753108 | An import replaced a line, and the old line stayed beside the new. |
| T2, A1 | 753111 | A retry after a lost disk was saved again, with the warning that it may have been saved before. |
| A1, A12, I4 | 753106, 753114 | A partial peer answered a retry, or an `append`, with "does not hold that folder". |
| K1, R3 | 753110 | A conflict among appended lines, which is untraced, and a report from which an erasure had rightly taken deleted text. |
| T4, R10 | 753108, 753117 | Reports with the causes `waited` and `old-copy` that the judge does not expect. |
| I6 | 753103 | A mirror was out of step after a revocation. |
| D3 | Several | A partial peer listed a collision of names that a full one did not. |
| F8 | Several | Each that we looked at is an emptied document's text that was handed back, which this judge counts as a loss. |
| W3 | Several | In the one that we looked at, a peer was fresh for five to seven seconds after a cut, where the judge allows 4.5. |

History's oracle passed 19,999 of the 20,000 seeds from 876000000. Seed 876009047 says that it cannot tell, where an answer is owed.

Two sightings on real peers near 2a8e42cb have no test. A move beside a deleted next line, both under `mirror`, gave a conflict with one side.
A captured ship's correction of 45 to 60 came home as "6045", with no conflict, since cleanup had taken the marker of its delete.

The soaks' script and records were not kept, so 753103 and the collision of D3 cannot be run again. The fuzzer holds each partial peer's collisions to a full one's at rest.
By reading, they can still differ in one way: `collisions::list` takes a document that is not held to exist. So if one was renamed twice, and its creation was then revoked or written off, only a partial peer lists it. That is not shown.

The storm in which no member had a saved edit was seed 1737277099. [It lost nothing](bugs/seals-outrun-a-thin-link.md): the verdict came while the edit's author was still handing it in.

The story `upgrade` against 1018d544, seed 549354500, shortly before 11063c55: one edit of a returning ship had not reached four peers when its probe ended (S2 and S6), and one waited beside a dead edit (T4). The build was unoptimised and the machine had six times more work than cores, so contact kept breaking. That is the likely cause. [With release builds](runs-of-the-stories.md#at-5d386a62-with-the-new-features) that seed and eleven more held. With faster clocks T4 broke again, as it does in any slow return, but S2 and S6 did not.
