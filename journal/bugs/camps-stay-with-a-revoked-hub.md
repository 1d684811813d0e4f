# Camps stayed for good beneath a hub that had been revoked

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 2216643279 and 2016263599
- Test: `camps_leave_a_hub_that_was_revoked_while_they_were_the_majority_with_it`

**How it showed.** A hub and its camps were the majority by their old roster. The only voter had revoked the hub. All were in reach for an hour, and the camps never heard of it.

**Cause.** The worse tree joins the better, and so brings its ledger. The voter could join neither a revoked key nor a camp, which takes no child from another site.

**Fix.** A peer that lacks folders takes the offer of a full peer in another tree, if that has a newer roster.
