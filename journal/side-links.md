# Side links between camps

**Question.** With the base down, two camps that hold the same folder [exchanged nothing](bugs/two-camps-exchange-nothing.md). How can they, without paying for each other's folders?

| Option | For | Against |
|---|---|---|
| A camp is a parent of last resort, and joins its children's folders, as a gateway does aboard | One mechanism | A metered camp would fetch every folder of the fleet. A folder can be joined only from a list as new as one's checkpoint, so half of the children could not be served |
| A parent of last resort that passes only what both hold | No new kind of link | Two camps with `crew` and `manuals`, beneath one with `ice` and `manuals`, still lose `crew`. And they would count as in contact |
| Every camp links to every other that shares a folder | Passes all that can pass | Thirty camps that share `manuals` each keep 29 links, and get each edit 29 times |
| **For each folder, one link to the best-placed holder, outside the tree** | A star for each folder. No rule of the tree changes | A chain of four camps, each reaching only the next, can stay in two halves |

Only the last was built. Replication already passed only what both ends hold, for removed crews, so it needed one line.

Links for different folders can form a ring. What a neighbour says of being caught up or confirmed is passed on, and in a ring it would come back to its giver. So no such word counts on a side link.
A camp is therefore never `fresh` by one, and goes on sealing its edits as one that is cut off.

**Checks.** The fuzzer now fails a peer that lacks, for ten minutes, an edit that another on its side of a partition has in a folder that both have chosen. Lack of contact or of a quorum does not excuse that.
