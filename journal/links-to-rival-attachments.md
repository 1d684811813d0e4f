# Links to rival attachments

A tablet's camera calls every photograph `image.jpg`. Two sites attach one each while apart, the later takes the path, and one log shows the other's picture.

| Option | Why not |
|---|---|
| Every attached file gets a hash in its name | Programs and manuals rely on `attach pump.md seal.png` making `seal.png`. |
| Only names that look like a camera's do | `report.pdf` meets the same fate, and the list of patterns is a guess. |
| Only while out of contact | A link can drop a second after the file is added. |
| The link carries the hash, as a fragment | It must not, for a replaced file. An export would still show the wrong picture. |
| Any peer rewrites the links | Two that do it at once insert the new name twice. |
| **The loser's author rewrites the links that it wrote itself, once** | Chosen. Those showed its file until then, and the text says who wrote each. |

The author then renames the entry to the name under which it was listed, so nobody has anything to settle, unless [a third person's link is left](bugs/relinking-ended-the-warning-too-soon.md). A note beside the blob keeps it from doing the same to a link that is typed later, for the winner.
Two *replacements* of one file are not relinked: the manual's link means whichever is kept.

A rival used to be pinned to its odd name when the other file left, so that no link would change what it showed. That broke the link of anyone who settled two versions by deleting one,
and the pin beat a deletion that was made meanwhile. With links seen to by their writer, the pin is gone.

Fresh seeds then showed what else the pin had done, in 17 of 3,000: without it, the version that stayed seemed to have crossed the other's rename, and followed it. A rename now leaves no line while another version stays at the path.
