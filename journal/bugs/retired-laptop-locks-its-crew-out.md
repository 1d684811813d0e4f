# A retired laptop keeps its removed shipmates from returning

- Class: hang
- State: open
- Cases: `retired_laptop_locks_its_crew_out`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** It was retired while it fetched a base, and stayed on. After 20 minutes its shipmate was still removed.

**Cause.** A site's removed peers take turns at a host, and a turn lasts while its link is in a transfer. That feed keeps a base which will never be sent.

**Tried.** Nothing yet. A turn could end once its key is no longer removed, and a feed when its link ceases to pass documents.
