# An empty disk at a silent site said that no member was in reach

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz`, seeds 404755552 and 4126288705 at d8b544b4
- Test: `an_empty_disk_at_a_silent_site_says_why_it_finds_nobody_until_its_shipmate_is_on`

**Cause.** With no roster, a silent peer cannot tell its shipmates from other sites, and so calls nobody. The daemon already gave the silence as the reason, but the protocol did not.

**Fix.** A cause of its own, which the judge checks. Such a laptop still gets its data only when the silence ends.
