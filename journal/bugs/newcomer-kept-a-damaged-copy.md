# A newcomer that waited to be admitted went on showing a damaged copy

- Class: wrong
- State: mended
- Found by: `fuzz --bad-disks`, seed 1403100860, just before 8497f742
- Test: `rigs/lab/histories/newcomer-with-an-old-copy.txt`

**How it showed.** No council was working. A newcomer's disk was damaged, and a neighbour sent it the document again. It held the checkpoint, and named nothing as damaged or stranded, yet its copy lacked the first text.

**Cause.** Damage had left it an old copy. Recovery lets those go, and did nothing at all for a peer that the roster lacks.

**Mended.** Such a peer lets go of an old copy once the document is whole and has all its changes, as a retired one does.
