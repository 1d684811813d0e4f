# Status asks for contact with a peer that is in reach, and lacks folders

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --folders`, seeds 334474, 334519 and 334588
- Cases: none
- Test: none. CI's storms with folders end at seed 59.

**How it shows.** In 334519 a joining peer, and in 334588 a returning one, says for ten minutes that no member is in reach, and names members to which it can talk. In 334474 a voter waits
for a silent member, and goes on waiting when the two can talk. The checker reports no lost edit in any of them.

**Cause.** Not traced to the end. In each the two peers can talk and make no link, which is as designed if one of them is a partial peer at another site. Status does not know that, and gives advice that does not help.

**What would mend it.** A cause of its own, which asks for contact with a peer that holds every folder.
