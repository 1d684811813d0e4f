# Smaller misses that have no file of their own

- Class: wrong
- State: open
- Found by: several audits
- Test: `known_issue_a_time_can_go_unanswered_though_an_answer_is_owed`, `known_issue_a_members_edit_beside_stranded_text_is_reported_if_its_anchor_is_deleted`, `known_issue_a_ticket_from_sea_ends_if_its_inviter_is_retired_first`, `known_issue_a_ticket_from_sea_gives_no_reading_after_a_short_contact`, `known_issue_shipmates_write_apart_on_a_preview_with_new_text_beside_a_missing_marker`, `known_issue_an_edit_takes_minutes_through_one_removed_peer`, `known_issue_credentials_do_not_lead_through_six_operators`, `known_issue_the_council_stalls_if_one_of_two_voters_goes_as_a_third_is_seated`, `known_issue_the_first_peer_at_a_site_reads_nothing_until_it_has_the_past`, `known_issue_a_subscription_of_over_400_kb_needs_one_long_contact`, `known_issue_a_leaders_clock_that_is_far_ahead_for_a_moment_ends_open_tickets` and `known_issue_seals_cost_more_than_the_size_of_some_habits`. The other lines have none

- A few simulated storms in a thousand [fail, and are not traced](../untraced-seeds.md).
- Rarely, history says that it cannot tell the text at a time [for which it should know it](../untraced-seeds.md).
- If a crash or damage takes history's notes of both a deletion and its undoing, `restore --all` [does not know of that stay in the trash](../history-as-shown.md#what-the-oracle-excuses). The id of a version that a full disk or damage has cost can name another version after a restart, if history's note that the clock was set back is lost as well. A time that the clock has shown twice then gives the text of either showing.
- After damage to a disk, a report can say `unchecked` of an edit that could have been checked.
- An edit can change sides with a returning passage that its author had seen, with neither reported as `moved`, if it was compacted before that passage was withdrawn. A returning shipmate can also show a wrong order for a moment. Each peer that showed both orders says so.
- A member that was never removed can have an edit issued again and reported, [beside another's that died](../../docs/operating.md#limits-of-absence).
- A removed operator cannot invite. An unused ticket from sea is refused if its inviter is retired first, and gives no reading after a short contact.
- Shipmates can stop syncing a document if the link drops while they catch up on it.
- With no council in reach, two sites that meet only through one removed laptop exchange edits only every few minutes, or every half hour if one is metered.
- In a return that takes minutes, a document that nobody aboard has open can wait up to two more for its claim. Open it.
- Removed crews that have typed much, and meet on a very thin link with no council, can wait minutes for each other's edits.
- A ship whose contacts were all replaced needs `join --find-again` if nobody can dial it, it has lost its data, or it has missed a line of over five operators.
- With 600 peers on one disk, cleanup [can end later than its bound](../../docs/performance.md#the-peak-on-real-processes).
- The council waits if one of two voters goes within seconds of a third being seated. Bring it back.
- A newcomer reads nothing until it has the fleet's past: about 8 bytes for each start, so 5 MB after three years of 600 laptops. That comes from a shipmate if one is running, and otherwise takes its satellite link minutes. A retired peer is sent all of that on each new link.
- A document that was typed letter by letter, all over it, takes up to 16 times its text until it has stood still for two minutes, and for good if that is over 16 MiB.
- A roster or subscription that takes a thin link several contacts crosses again with each new parent. One of over 400 KB needs one long contact.
- If the council's leader has its clock days ahead, even for a moment, open tickets end. Invite again.
- Looking for conflicts costs [bytes](../coding-seals.md) and [processor time](../what-a-seal-costs.md), most of all after a long time apart.
- A member that is away for a week, while one document takes 40 edits a second, has [tens of megabytes](../../docs/performance.md#simulated) to fetch.
