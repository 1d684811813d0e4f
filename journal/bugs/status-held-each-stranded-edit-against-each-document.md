# After a long voyage, `status` stopped a laptop for minutes

- Class: hang
- State: mended
- Found by: three days on 13 real peers, on a fast clock
- Cases: none
- Test: `status_does_not_hold_each_stranded_edit_against_each_document` in `rigs/lab/tests/simulated/turns.rs`

**How it showed.** A laptop had 535,788 stranded changes in some 3,600 documents, and its shipmate was out of contact. It answered nothing for over eight minutes. All its samples were in `carries_for`.

**Cause.** For each span of a shipmate's ids, that asked every stranded document whether it had the span.

**Fix.** It joins the stranded ids once for each call.

**Cost.** A copy of those ids, during the call.
