# A peer that asked for a document that nobody had was left with an empty one

- Class: promise
- State: mended
- Found by: `fuzz --folders`, seeds 1034643837, 3458280085, 896192808 and 1753696050 at d8b544b4
- Test: `rigs/lab/histories/seals-that-never-were.txt`

**How it showed.** Some peers had a hidden document of seals, with no edit, which the others lacked. No user saw it.

**Cause.** After damage, a camp asks for each stray document and for its seals, which may never have existed. Or it asks for a damaged document that a write-off
has taken. The neighbour sent an empty base. "There is no such document" was said only after a write-off, and heeded only of a folder that was arriving.

**Fix.** Both conditions went. The neighbour always says so, and the peer forgets the document unless it has changes of its own there.
