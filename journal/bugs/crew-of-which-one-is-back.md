# A crew stops syncing when only some of it is admitted again

- Class: promise
- State: open
- Cases: `crew_is_split_by_a_short_pass`, `crew_of_which_one_is_back`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** One laptop was on during a short pass. It and its mate then exchanged nothing for the whole outage. The story `half_a_crew` shows it too.

**Cause.** A member and a removed peer pass no documents (`replication/trust.rs`).

**Tried.** Nothing yet. A site's removed laptops could be admitted together.
