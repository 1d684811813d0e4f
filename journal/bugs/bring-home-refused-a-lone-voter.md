# `bring-home` was refused on the only voter while all others were away

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `the_only_voter_brings_a_folder_home_while_all_others_are_away`

**How it showed.** It said that the peer was still joining.

**Cause.** It waits until a neighbour has nothing more to send, since another peer may have brought the same folder.

**Fix.** The only voter has all that any cut has, and needs no neighbour. Any other peer says what it waits for.

**Cost.** If the folder was also brought home at sea, its text stands twice, as the manual warns.
