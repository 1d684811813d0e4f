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
| 93a375ff and 10387992 | 1737277099 | Two peers went on catching up for ten minutes on a fast link. At the end markers were left, and no member had one saved edit. |
| The same | 1737277057 | A rejoining voter called a document of seals confirmed, and did not show a change that it held. |
| The same | 2452967227, with `--folders` | A report became final in a poll in which the checker saw no look. |
| Shortly before 3a68a2c3 | 1635057584 and 1635058246, by the threads' stacks | Each had not ended after about 16 minutes of processor. Both were saving an edit: one in `Clash::read_sides`, one in `published::rewrite`. |

Also untraced: of 20 soaks of real peers near 06d3cf54, four had a line doubled by `import` or `mirror`, one a garbled line, and four a text called fresh while cut off.

Of 20 soaks near 3e0c48a2, on a very busy machine, two hung with the peers that ran `mirror` spinning. The others broke no promise of history, but some broke S5, T2, T5, W3 or M7. None of these is traced.

The story `camps_and_a_write_off` breaks T4 in 6 runs of 17 at 93a375ff, and in 5 of 7 near 159505ca; seed 239528466 did so every time. Camps with sound disks get reports, `exact` in those that we read, for edits beside written-off text.
One run in between also had a false `unchecked`.
