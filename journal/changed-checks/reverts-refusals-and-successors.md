# Checks of reverts, refusals and successors

- Three tests of a revert that nothing proves demanded that the odd peer's line is only in its loss report. They now demand the same report, and both lines in the document.
- Seed 1010934221: a peer found an edit `moved`, read of its retirement and called the edit `refused`, all in one poll. When a cut then had the edit, it said `moved` again, which was true.
  The checker allows an earlier verdict to stand, but had never seen this one. It now works out what such a look had to find, and allows that if it is a conflict.
- Seed 1010933942: an erasure was ordered by the identity of a document that had been renamed and given up. It rightly took effect in the successor, whose first name differs.
  The checker now follows the ledger's closings. The history is `erasure-by-a-closed-identity.txt`.

## Second reader's verdict

Read, and not run.

- **The reverts: as strict.** The texts and the reports are still exact. The old text lacked a saved line. The new one has the shared start of that line twice, which is the cost of the fix.
- **The verdict behind a refusal: weaker, and right.** It passes only a conflict that the checker itself works out from an earlier look, and only where `unchecked` is due anyway. `start_over` does not forget these, as it does other earlier verdicts, but each was true.
- **The erasure: weaker, and right.** It excuses a shortened report in just the documents that an order covers: the present one and its forebears. It finds those with the product's own `Closings`, so it would not see a fault in that.
