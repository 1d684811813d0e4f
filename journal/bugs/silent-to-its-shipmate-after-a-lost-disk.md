# At a silent site, a laptop that had lost its data did not talk to its shipmate

- Class: promise
- State: mended
- Found by: the audit of d8b544b4
- Test: `a_laptop_that_loses_its_data_at_a_paused_site_fetches_it_from_its_shipmate`, and the story `paused_on_bad_disks`

**How it showed.** It read nothing while the site was paused, and did not hear of a `resume` on its shipmate.

**Cause.** Only the roster said who was at its site, and that had gone with the data.

**Fix.** `contacts.json` keeps the shipmates too, with the name of their site. They count until there is a roster, unless the laptop has been given another site.
