# The push at the removal

**The question.** [`three-days.toml` holds for the silent day, and falls apart when that peer is removed](three-days-again.md). What do the peers do in hours 24 to 27, and does the whole run pass once that is mended?
One machine cannot say: its 600 peers take over a hundred cores. The runs have 30 hosts of eight cores, as before.

**A later question.** The one run with the change to congestion control fell apart sooner than the one without. Was that the change, or a slow host? The same build runs again, up to hour 50.

**A last question.** Both runs of that build published twice the seals from hour 12 on. It also had other changes to seals. Does a build without the change to congestion control do so too, up to hour 20?
