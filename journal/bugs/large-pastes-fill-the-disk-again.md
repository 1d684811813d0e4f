# A small volume that others' large pastes have filled does not recover

- Class: promise
- State: mended
- Found by: `make cases`, at d8b544b4
- Cases: `large_pastes_fill_the_disk`
- Test: none

**How it showed.** On a volume of 48 MB, after pastes of 7.8 MB. With everyone back in contact, and a text of six bytes, the peer still called its disk full 40 minutes later on its clock. The case holds on d614c6e3.

**Cause.** A voter that is catching up makes a checkpoint with only some of the pastes. The full peer holds that, and compacts: it writes a base with a whole paste, and either writes the rest of its journal again or keeps it all.
In one run that left 1.2 MB free. In another it failed, which starts the peer again. Since d614c6e3 a start compacts long journals after two seconds, so it failed again each time, before the neighbour's base of six bytes could come.

And the neighbour did not send those six bytes. A paste's text was counted as many pieces, so its document got segments, which keep deleted text. It then sent one dead paste after another, 4 MB each.

| Fix, each on top of the last | Runs that recovered |
|---|--:|
| On a volume with less free than a long journal takes, that is not compacted while over 1 MiB of it lies beyond the cut, nor in the first minute after a start. | 9 of 13 |
| A spent volume drops its parts of transfers, and keeps 512 KiB of a new one. A base is sent in place of a replay of over 1 MiB, if half as much has been deleted. | 11 of 16 |
| A text of over 1 MiB is not counted as pieces. | 12 of 12 |

These are of the case's steps on a busy machine, with less patience than the case has. The second row showed no gain by itself.

**Tried.** Skipping only the compactions that keep the whole journal left 10 MB free, and the peer then failed at every start.
