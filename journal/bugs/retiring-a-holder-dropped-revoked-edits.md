# Retiring their holder dropped a revoked laptop's edits

- Class: lost
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: `retiring_the_holder_drops_a_revoked_voyage`
- Test: `the_only_holder_of_revoked_edits_is_not_retired_until_someone_has_decided`

**How it showed.** `retire` said nothing, the list of revoked edits was then empty, and the holder's `status` gave no reason to keep its disk.

**Cause.** The list hides holders that are out for good, and neither the preview nor the warnings looked at it.

**Fix.** Retiring the only holder is refused until the edits are back or left out. The holder's `status` warns of a last copy, also once it is retired.
A revocation is never refused, nor is retiring a silent holder whose edits were asked for, since that could then never end. Both name what goes.

**What is left.** A holder that is retired before it has heard of the revocation has listed nothing, so the operator is not told. The text is in its `reports`.
