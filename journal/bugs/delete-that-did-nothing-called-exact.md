# A delete was `exact`, though the shore and a shipmate between them had deleted all of it

- Class: wrong
- State: mended
- Found by: the story `good_standing`, seed 523464978
- Cases: none
- Test: `a_delete_is_already_gone_if_a_shipmate_had_deleted_what_the_shore_had_not` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** A client deleted four characters from the version that it had read. A shipmate had just deleted two of them, and the shore had deleted the other two. The report said `exact`.

**Cause.** A delete keeps the targets that others removed a moment before, and a shipmate's deletes do not count against it. So those two passed for its own work.

**Fix.** A change that only deletes is `already-gone` if a rival deleted some of its targets, and shipmates the rest.

**Cost.** None. If the rival's markers have gone by the look, the old rule holds.

**Independent reading.** By reading alone. The rule does not ask which shipmate deleted first, so two that deleted the same text, part of which the shore had too, are both `already-gone`. For each, others did delete all of it. Nothing else was found.
