# Refused text was handed back garbled

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `refused_text_is_garbled`
- Test: `refused_text_is_kept_as_its_author_last_saw_it` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A ship typed "Fuel: 5", Backspace, "6 t", and was revoked. The report offered "Fuel: 56 t", and "Add at the end" wrote that to the fleet.

**Cause.** The page and the command line strung together what each edit had inserted, in the order typed. A report did not say what had been deleted since, nor where its text stood among the rest.

**Fix.** A refused report has `remains`: what was still live of it in the withdrawn copy, by position. Both join those in that order.

**Cost.** Refused text is kept twice in its report. A field more in the API.
