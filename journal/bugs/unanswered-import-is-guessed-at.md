# With no receipt, `import` can guess wrongly whether a failed import was saved

- Class: wrong
- State: open
- Found by: an independent tester of [the fix for a refused import](refused-import-took-effect-later.md), on real peers
- Cases: `line_of_an_unnoted_import_is_doubled`, `line_of_an_unnoted_import_is_not_taken_back`, `refused_import_brings_back_a_deleted_line`

**How it showed.** An import fails, its file is changed again, a colleague works on the same lines, and the next import is on another peer. One that comes a day later takes the same path.

- The edit was saved, and the colleague reworded one of its lines. It is taken for unsaved, with a warning. So another line that it added stands twice, or stays though the file has dropped it. This is new with that fix.
- The edit was refused, and the colleague deleted the same line as it did. It is taken for saved. So the file, which was put back, brings the line back with no warning. This is what is left of the old bug.

**Cause.** Without a receipt, only the texts are compared.

**Why it is open.** In the second form the texts are the very same as if the edit had been saved, so no comparison can tell. In the first, to take the edit for saved is what the old code did:
the two cases hold with it, but it undid colleagues' work in silence, which is worse. A real fix needs the whole fleet to remember an import's id for as long as a folder may lie. That was not tried.
