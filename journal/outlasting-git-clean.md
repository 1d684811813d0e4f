# A mirror outlasts `git clean -x`

**Problem.** `git clean -x` removes the bases, the kept files and the hard links that were to bring those back. A logger then wrote into the void, and a lone writer's correction became a conflict.

| Option | Against |
|---|---|
| Keep the bases in the peer's folder | They would no longer move with their files, which is what makes a copied folder safe. |
| Make the bases look like a repository, which `git clean` spares | `git add` would take them for a submodule. And `rm` of another user's kept file would still be final. |
| Take every line of a file without a base for one that all editors have had | That deletes on a guess. |
| Hold every base open | 20,000 files need as many descriptors. |
| **Hold the kept files open, and the packed bases in memory** | It lasts only as long as that process, and costs up to 16 MiB. |

These were weighed by reading. Only the last was built.

**Lifelines** save the logger's lines. A removed file cannot be linked again, so its bytes are copied to a new file of the old name, and all else treats that as the kept file. The copy stays open, so a half line waits as before.
The danger is a base in memory that is older than the last import, which would import lines twice. So in a mirrored folder only the mirror removes a spent file, and only after it has read the new base.
A wrong guess: that a removed file is one with no name. The random days found a logger that writes by way of a hard link, on their 21st seed. It is now one that its path no longer leads to.

**Spare bases** save the corrections. One goes back only to a file with the same inode, change time and bytes. The bases also vanish when another folder is put in the mirror's place, and there an old base would turn a stranger's file into deletes.
What is left of the base of a renamed file is kept too. Without that, seed 7700067 brought lines of one document into another, unmarked.
