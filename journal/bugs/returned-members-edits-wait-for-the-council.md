# A returned member's edits wait for the council

- Class: promise
- State: open
- Cases: `returned_member_cannot_deliver`, `members_edits_wait_for_the_council`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** With the voters out of reach, its edits did not reach another member that it was in contact with, nor did new ones. The story `no_council` shows it too.

**Cause.** A stranded change needs a claim, and all that is typed on an old copy is stranded.

**Tried.** Nothing yet. A new edit that names only what the fleet has could be issued at once.
