# A dense storm with folders fails after a write-off

- Class: wrong
- State: open
- Found by: `driftline-lab fuzz --bad-disks --folders --first 3093100000 --seeds 1500`, just before fb0285c9
- Test: none

**Seed 3093100520: an edit is not handed back.** This looks like the judge's fault. A running peer lost both copies of a name, and its next start found the name again. It dropped that folder, and its edit there was later written off.
The judge still counts the edit as nameless. To accept a report under the document's name did not make it pass. These steps show it:

    seed 3093100520 with folders
    # then wait, ms; peer; dice; action
      39427 1    82 choice of folders
      16623 1   135 vessel cut off and removed
       2607 0   194 edit while cut off
      59185 0   211 choice of folders
     152200 1   371 damage to one document
          - 0   835 the cut is lost
