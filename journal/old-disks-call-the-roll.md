# An old disk asks every member, in place of giving up after four minutes

## The problem

An old disk has forgotten what it showed, so any edit that is on its way in the fleet may be one of those. It waited four minutes for backlogs, and then answered with old text:
[behind a camp's backlog](bugs/old-disk-passed-for-current.md), and [while a ship fed another voter](bugs/old-disks-answer-while-a-sound-ship-feeds-them.md).
The timer was there because a large fleet always has a backlog somewhere.

## Options

| Option | Verdict |
|---|---|
| A longer timer | Not built. Some backlog is longer. |
| Wait while anyone warns of a backlog | Not built alone. In a large fleet that never ends. |
| Ask each member what it has, and wait for that | Not built alone. What a member has may never come, as from beneath a shipmate that lacks its folder. |
| Wait while both hold | Chosen. Each member has only so much when it is first asked, so the wait ends however many backlogs begin later. |

`an_old_disk_does_not_wait_for_backlogs_that_began_after_it_came` shows that end, beside a camp that types faster than its link carries.

## Wrong guesses

- **That the warnings were complete.** A child's debt of under 21 documents was never passed on, however long it took. With the roll call alone, the old answer came after 244 s in place of 243. A debt that lasts ten seconds now counts.
- **That a backlog is over when its warning ends.** It then crosses the next link. The restored ship gave old text for four seconds, after it had rightly waited for 450. It now waits for half a minute with no backlog on any link, or for the roll call.

## Cost

- A restored laptop's reads wait for the longest backlog of any member in contact, which can be hours. `even_if_old` still opens the old text, and edits that name a run do not wait.
- A laptop that is still waiting after two minutes exchanges a message with every member in contact, 64 in two seconds, and asks again those that it waits for. In a busy fleet an answer names only the edits of its sender, of the asker and of peers out of contact.
  So an edit is missed if its author's disk is old too, no cut has it, and only a third member's backlog does. The bytes were not measured in a large fleet.
- A long debt is announced to the whole tree, and counts for the pace of checkpoints as a debt of many documents did.
