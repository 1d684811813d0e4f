# Emptying the trash took what its operator had not seen

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `emptying the trash spares what a colleague has put there since the question was asked` in `web/tests/names.test.ts`

**How it showed.** The dialog asked about one document. A second, deleted while it was open, went for good as well.

**Fix.** The page reads the trash again just before its request, and refuses if there is more.
