# A salvage left out renames and deletions that were stranded

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_salvage_has_the_names_that_a_retired_peer_gave_at_sea`

**How it showed.** A ship replaced `plan` by renaming a draft, and was retired. It went on showing the new plan, but `doctor --salvage` wrote the old one under that name.

**Cause.** A peer shows an old copy for the sake of its own stranded changes. An examination is no peer, so none were its own.

**Fix.** It shows the old copy of the names whenever there is one.
