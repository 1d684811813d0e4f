# Old copies hold only the markers that they need

**The problem.** Everything that a return did to a document began by loading all its markers. With a member a week away those are millions.
A laptop with 100 keys stood still for 43 s, and its old copy, once shared, stopped a hub.

## Which markers

A stranded change is placed by the characters that its old copy shares with the new one. A look asks only after an edit's own text, anchors, footings and targets,
and the bounds of a quiet edit. Segments can already give a copy that keeps any chosen markers, with their deletes.

| Option | Outcome |
|---|---|
| Join the segments once, in a job | Not built. The turn would be short, but the 560 MiB stay, and so does the pass for each key. |
| Skip the pass for each key | Tried as a patch: the hub's slowest save fell from 54 s to 7 s at three million. It strands every key, and the loads stay. |
| The thin copy that views use | Not enough. It thins a long journal too, and forgets who deleted what, which reports and reanchoring need. |
| Keep only what the changes name | Rejected on reading. An insert stays behind newer text that stands before any marker on its left, so the old copy's other characters count. |
| **Root and journal whole, and of the segments all that the old copy has or the changes name** | Chosen. A reissue and a look give what they gave before, and a base without segments takes the same path as before. |

An old copy made so lacks only markers whose deletes are in a cut. Whoever merges it has been sent that cut first, so none of them is text there.
Previews had made thin old copies before, so nothing that is stored changes.

A marker that only stands for a gap must not be asked for: no summary has it, and so every segment would be decoded.

Real peers, and a removed laptop with 100 keys. Each row is one run on a shared machine, and the segments were eight times as large as typing makes them.
The rows marked "before" are of the last release, at a load of up to 90. The others are of a build with assertions, at a load of 80 to 170.

| Ten million markers | Laptop's slowest save | Its memory | Hub's saves over 0.25 s |
|---|--:|--:|--:|
| Before | 43 s | 560 MiB | |
| Thin copies | 3.9 s | 52 MiB | 15 |
| And segments decoded in a job, and their ids read without decoding them | 2.9 s, and 1.2 s while it catches up | 58 MiB | 3 |

The aim is 1 s. The longest turn is now the last, in which the edits are issued again and judged. It probably decodes the segments that hold their markers, once for each copy.

| Three million, and no quorum for 170 s | Hub's slowest save | Its memory | From the quorum's return until the ship is home |
|---|--:|--:|--:|
| Before | 54 s | 274 MiB | 200 s |
| Thin copies and offers | 17 s | 57 MiB | 16 s |

We had guessed that the markers were all of that. For its first minute on the old copy the hub had no save over 0.25 s. The long ones began two minutes into
the silence, about when its edits begin to publish seals. That was not profiled.

## Offers

`scenarios/old-copies.toml`, simulated. A vessel's 40 old copies spread among ten peers while the council is dark for nine minutes.

| | Bytes an edit | Moves to a better parent | Old copies merged, of those sent |
|---|--:|--:|--:|
| Before | 680 | 66 | 358, of thousands |
| Offered first, and left out of the load | 226 | 11 | 330, of 332 |
| A council that is back in time, so that none is shared | 100 | | |

The two changes were not measured apart. An earlier patch by which the root measured no load without a quorum cut an hour's old copies from 10,312 to 780,
but left it blind to real load, and each new link still carried them all.

An offer has the ids, and a hash of where their text stands. A hash alone would be shorter, but a neighbour that has more than the sender could not tell.
A neighbour declines only if a merge would change nothing. In any doubt it asks, and all goes as before.

**Not built.** Sending only the stranded changes and their surroundings. Each copy still carries its whole text, once for each peer.
