# The bill's tests failed by chance

With 40 copies of `a_budget_warns_then_rations_and_then_silences_until_it_is_raised` on one core, 9 of 80 failed, for two reasons. Both were faults of the test.

**Six took a count that was out of date.** For a minute after the second laptop joins, both may have a link to the hub, and both then fetch the paste. They tell each other their counts once a second.
The test took one laptop's 460 kB for the site's 910, and so set a budget that was used up. Our guess had been that the daily contact spends the last 49 kB. It spends 1 to 3.
The test now waits until both counts are within 3% of what the relay has carried a second later. That is stricter. `a_days_contact_lasts_until_a_removed_site_has_handed_in_its_edits` waits for the same.

**Three saw one packet from the hub**, after a quiet second. The hut had sent nothing. A parent that has missed a goodbye [probes for two minutes](../../docs/metered.md#limits), with gaps longer than that second.
`assert_stands_still` now lets its four silent seconds begin again. From the first quiet second on, the hut must still send no byte, and the hub under 2,000.

`a_newcomer_with_a_ticket_from_ashore_hears_of_its_sites_pause` had failed once, and left no log. It passed 56 runs on one or two cores. It makes that same watch, which is our guess.

`a_site_is_not_metered_once_its_last_rule_is_lifted_though_its_gateway_is_shut` failed in one run of 24. It asked the laptop as soon as the hub was at rest. It now waits for the laptop's word. With its bug, that never comes.

## Second reader's verdict

Read, and not run.

- **The count: stricter.** The old least numbers stay, and both laptops must now agree with the relay.
- **The watch: as strict for the hut, and weaker for the hub, with a reason.** The old one forbade probes that the manual allows. The hub may now send up to 2,000 bytes before its four silent seconds. One that keeps its link alive still fails, but nothing here holds its probes to their two minutes.
- **The lifted rule: weaker, and right.** The hub's rest says nothing of what the laptop has read. A site that stays metered while its gateway is shut still fails. One that takes up to 40 minutes of the peers' time passes.
