# Users who never hold back keep an overloaded fleet busy for minutes after their load

- Class: promise
- State: open
- Found by: `overload.toml`, once the rule that slowed the fleet was gone
- Cases: `a_flood_is_not_over_three_minutes_after_its_load`
- Test: the case `a_flood_is_not_over_three_minutes_after_its_load`, which is expected to fail

**How it shows.** With users who send every edit however many are unanswered, saves were still going on when the run ended, and one document was beyond its memory multiple. Given ten minutes the fleet comes to rest, with nothing lost.

**Cause.** [Nothing sheds load now](../no-rule-for-the-fleet.md). The scenario's users [were changed to hold back](../changed-checks/users-hold-back-in-an-overload.md), and `make real-flood` plays the old ones, with ten minutes to settle.
At 0.12.0 that passed once, with 24 peers on one core of a crowded machine: 143,547 edits, none refused, 115 MiB, and a `save_p99` of 7.6 minutes.
