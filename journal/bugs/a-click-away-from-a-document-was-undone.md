# A click away from a document was undone if it was renamed or deleted at that moment

- Class: promise
- State: mended
- Found by: `web/tests/return.test.ts`, in 1 run of 143 on a busy machine
- Test: `a click that leaves a document is not undone by the news that it is in the trash` in `web/tests/return.test.ts`

**How it showed.** A ship returned, its user clicked the link to the report, and the editor stayed. The click had changed the address, but the browser delivered the news of the deletion before `hashchange`. The editor keeps the address leading to its document, so it wrote over the new one. No text was at risk.

**Fix.** The page does not replace an address that it has not yet followed.
