# A report had an imported phrase backwards

- Class: wrong
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `report_of_an_import_has_its_words_backwards`
- Test: `report_of_an_import_has_its_words_backwards` in `rigs/cases/imports.py`

**How it showed.** A removed laptop imported "never start this pump" in the place of four other words. Its report read "pump this start never".

**Cause.** For the sake of [a late word](late-edit-leaves-text-that-was-typed-anew.md), a phrase went word by word, the last first. A report has an edit's text in the order of its patches.

**Fix.** That fix is undone: a phrase is one patch again.

**Cost.** The late word lands behind the phrase again.
