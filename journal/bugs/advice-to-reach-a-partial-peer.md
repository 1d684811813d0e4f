# Status asks for contact with a peer that is in reach, and lacks folders

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 334474, 334519 and 334588
- Test: `a_returning_peer_that_reaches_only_a_camp_asks_for_a_peer_with_every_folder`

**How it showed.** A joining or returning peer said that no member was in reach, and named members to which it could talk.

**Cause.** A partial peer takes no child at another site. Status did not know that.

**Mended.** Such a peer says that no member with every folder can be reached, and names those. It goes by the roster and by the offers that it has heard.
Any advice for contact adds that the full peers must be in contact too, if one end is partial. The three seeds passed with that.

At f26ca71a, 16 of 10,120 storms with folders still failed on a wait for contact. At b400a554, once the lab's operator no longer left out a voter that had chosen few folders, 15 of them passed.
The last was [a revoked hub](camps-stay-with-a-revoked-hub.md).

Seeds 2749014683 and 502288014 then showed the same of a partial shipmate, which was taken to be as good as a full one. It is not if it has chosen other folders, or has moved.
Status now makes no exception for shipmates. Both are kept, shrunk, as `partial-shipmate-*` in `rigs/lab/histories`.
