# A lone voter that had chosen few folders never linked with a camp, and the council stood still

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 2931356801, 2806655460 and 3458280054 at d8b544b4
- Test: `a_lone_voter_that_has_chosen_few_folders_links_with_a_camp`

**How it showed.** The only members were a voter and a camp, and they could talk. After a restart the voter waited for ever to be confirmed by the camp, so it could not admit the full peers that were back.

**Cause.** The roster called both partial, so the camp's tree could rank higher. Then only the voter would move, and a camp takes no child at another site.

**Fix.** As a root, a peer that really lacks folders ranks after every other. And a voter takes children even while it lacks some.
Letting any camp be a parent as a last resort was rejected: in an outage of the hubs, camps would pay for each other on metered links.
