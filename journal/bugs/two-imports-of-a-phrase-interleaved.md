# Two imports of one phrase interleaved

- Class: wrong
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `two_imports_of_a_phrase_interleave`
- Test: `two_imports_of_a_phrase_interleave` in `rigs/cases/imports.py`

**How it showed.** Two peers that were apart each imported other words for one phrase, and got "alwaysnever  drainstart  boththis  pumptanks".

**Cause.** For the sake of [a late word](late-edit-leaves-text-that-was-typed-anew.md), each new word was typed into its old one.

**Fix.** That fix is undone: a phrase is one patch again.

**Cost.** The late word lands behind the phrase again.
