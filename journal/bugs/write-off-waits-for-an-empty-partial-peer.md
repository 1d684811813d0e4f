# A write-off waits for good for an empty partial peer beneath another

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --folders`, seed 737725159, one of 250 fresh ones
- Test: none

**How it shows.** Every peer that holds all folders loses its disk, and so does a partial one. That one's parent is a shipmate that lacks its folders.
With everyone in contact, all three stay `joining`, and the voters' status says that the cut is lost and names the partial one.

**Likely cause, from the trace alone.** Its parent cannot fetch those folders while the cut is lost, so it never tells the voters that it is drained. Its detour to another parent does not end that.
A peer that holds no checkpoint may have nothing to drain. Nothing has been tried.

This history shows it, with `driftline-lab replay`:

    seed 737725159 with folders
    # then wait, ms; peer; dice; action
      54265 1  4147 choice of folders
          0 2  4346 choice of folders
          - 1  4358 move
     126370 1  4361 choice of folders
          - 0  4584 the cut is lost
