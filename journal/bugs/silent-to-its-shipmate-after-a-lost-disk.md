# At a silent site, a laptop that had lost its data did not talk to its shipmate

- Class: promise
- State: open
- Found by: the audit of d8b544b4
- Test: the story `paused_on_bad_disks`

**How it showed.** It read nothing while the site was paused, and did not hear of a `resume` on its shipmate.

**Cause.** Only the roster said who was at its site, and that had gone with the data.
