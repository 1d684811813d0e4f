# Status asks for contact with a peer that is in reach, and lacks folders

- Class: promise
- State: partly mended
- Found by: `driftline-lab fuzz --folders`, seeds 334474, 334519 and 334588
- Test: `a_returning_peer_that_reaches_only_a_camp_asks_for_a_peer_with_every_folder`. None for what is open.

**How it showed.** A joining or returning peer said that no member was in reach, and named members to which it could talk.

**Cause.** A partial peer takes no child at another site. Status did not know that.

**Mended.** Such a peer says that no member with every folder can be reached, and names those. It goes by the roster and by the offers that it has heard.
Any advice for contact adds that the full peers must be in contact too, if one end is partial. The three seeds passed with that.

**Open.** At f26ca71a, 16 of 10,120 storms with folders still failed on a wait for contact: in 12 it outlasted its advice, as in 3760052535, and in 4 a peer was called out of contact that the judge takes to be in reach, as in 2204317308.
Two earlier ones like the 12 were traced to the lab's operator, which left out a voter that had chosen few folders and still held all. That is mended, and the 16 were not run again.
