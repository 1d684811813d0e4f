# A delete that a write-off had undone was called exact

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 489, on a draft of the rule for two replacements in one word
- Cases: none
- Test: `a_delete_that_was_written_off_is_not_exact_because_another_deletes_its_text_again` and `nor_is_one_that_had_been_exact_before` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A report of cause `Damage` said `exact` of a delete of three characters. The checker allowed only `unchecked` or `absent`.

**Tracing.** The draft was never committed, and eleven reconstructions of it gave the seed other histories. But the checker allows `absent` beside another outcome only if the report has just said so. So it had gone from `absent` to `exact`, which a script reproduces.

**Cause.** A delete is `absent` while a write-off has brought its text back, and that is read from the text each time. The stored outcome was `exact`, since no rival had deleted that text. When somebody deleted it again, the stored outcome showed.

**Fix.** A look that finds such a delete undone writes that down (`Entry::Undone`). From then on it is `absent` or `unchecked`. That leaves out a delete that its own peer makes anew, which is rightly `exact`: the first fix overlooked that, and seed 84 of `fuzz --folders` failed.
