# A wording that was being typed for a conflict was thrown away

- Class: lost
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `a wording that is being typed outlasts other conflicts, a colleague's key and their settlement` in `web/tests/conflicts.test.ts`

**How it showed.** The Edit box and its text vanished when a colleague typed in the passage or settled it, or after Next and Previous. The box also opened with its cursor at the start, so 52 became "5259", and Enter added a line break.

**Cause.** The text lived in the card, whose key was the conflict's id. That changes with the passage.

**Fix.** Drafts are kept apart from the cards, and found by the ends of their passage. If the passage changes, the card shows how it now reads, and only a click saves. If the conflict goes, the wording stays on the page to be copied. The old text is selected, Enter saves one line, and Escape cancels.

**Cost.** A draft is only in memory. The browser asks before it closes the tab.
