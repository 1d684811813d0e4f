# Damaged seals that had outlived their document could not be given up

- Class: promise
- State: mended
- Found by: `fuzz --folders`, seed 1388253449 at d8b544b4
- Test: `rigs/lab/histories/seals-without-their-document.txt`

**How it showed.** `status` named a damaged document for good, and `give-up` said that there was no such document. A camp that joined its folder never finished.

**Cause.** Damage to the only full peer took the document's name, and harmed its seals. The write-off took the document, and left the seals.

**Fix.** A document can be given up if either it or its seals are there.
