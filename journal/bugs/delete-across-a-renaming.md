# A waiting delete was dropped when its text had been renamed

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `delete_across_a_renaming`
- Test: `a waiting delete finds its text, though damage to an earlier edit has had that renamed` in `web/tests/unsaved.test.ts`

**How it showed.** A sentence was deleted while the peer was down. Damage to an earlier edit had it renamed, and the delete
was neither made nor listed.

**Cause.** `runs`, the ids of a `change` and the answer to `recall` had the new ids, while `lacks` and retries went by the
first. So the page took the text for deleted.

**Fix.** Clients get the first ids everywhere.

**Cost.** A look at each renaming for each run that a watcher is told. There are none unless a disk was damaged.

**Independent reading.** Read the ids of texts, changes, `recall` and reports, with no finding.
