# Retiring their holder dropped a revoked laptop's edits

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `retiring_the_holder_drops_a_revoked_voyage`
- Test: `the_only_holder_of_revoked_edits_is_not_retired_until_someone_has_decided`, `a_holder_that_is_retired_before_it_has_heard_of_a_revocation_is_named_and_warns`, `a_holder_that_reads_of_the_revocation_and_of_its_own_retirement_together_knows_what_it_has`

**How it showed.** `retire` said nothing, the list of revoked edits was then empty, and the holder's `status` gave no reason to keep its disk.

**Cause.** The list hides holders that are out for good, and neither the preview nor the warnings looked at it.

**Fix.** Retiring the only holder is refused until the edits are back or left out. The holder's `status` warns of a last copy, also once it is retired.
A revocation is never refused, nor is retiring a silent holder whose edits were asked for, since that could then never end. Both name what goes.

**A holder that has not heard.** It has listed nothing, so the operator was not told, and its own `status` gave no warning. `retire` and its preview now name each laptop that has acknowledged no checkpoint since a revocation.
That is no refusal, since a sunk laptop must be retired too. Once such a holder reads of both, it warns that it has a last copy, and its `reports` have the text.

**Cost.** The sentence is also given for a laptop that has no such edits, or has heard and not yet acknowledged.
