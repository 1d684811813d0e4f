# Replacing a laptop could drop the named voters, or a camp's budget

- Class: promise
- State: mended
- Found by: an independent test of the command line
- Cases: none
- Test: `the_named_voters_outlast_a_restoration_and_an_heir_takes_the_dead_ones_seat`, `a_budget_and_the_months_count_outlast_a_camps_only_laptop`

**How it showed.** After `restore-council`, `retire` and a new `join`, no voters were named. A ship took two seats of three, and sailed with the council.
When a camp's only laptop was replaced, its budget was gone and the month's count started at zero.

**Cause.** A restoration cleared the named voters unless all were in contact, so that no seat would wait for a dead one. The link's rules and counts were kept only on the site's own laptops.

**Fix.** The names stay. Another member stands in for a named voter that the restoration gave up on, until it or its heir is in contact.
A site keeps its budget, its schedule and its month's count in a table of the fleet's, from which a new laptop there takes them. Only a line by a laptop of that site counts.

**Cost.** A line of about 150 bytes goes to every peer when a rule changes, and for each tenth of a budget that is used. So an heir's count can be short by a tenth of the budget.

**Limit.** A pause is not passed on, a site of readers can leave nothing, and a rule that never left the site goes with its laptop. `--metered` and `--folders` are the new laptop's own settings.
