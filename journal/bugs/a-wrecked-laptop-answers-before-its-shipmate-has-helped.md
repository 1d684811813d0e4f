# A laptop with a wrecked table answers without its own edit, which a shipmate in contact has

- Class: wrong
- State: partly mended
- Found by: the story `worse_damage`, seed 249674683, at b5f3b795, as `F2/old-answer-though-in-contact`
- Test: `a_damaged_laptop_at_sea_answers_only_once_it_has_its_edit_back_from_its_shipmate` and `a_laptop_that_has_lost_a_commit_answers_only_once_the_shore_has_sent_it_back` in `rigs/lab/tests/simulated/holding_back.rs`

**How it showed.** Two laptops were at sea. One saved an edit at 13.2 s, and its shipmate showed it at 13.7 s. The first was then damaged beyond its parity, and started again at 16.3 s.
From 16.6 s it had contact with the shipmate, which was still confirmed. Three reads, from 16.7 to 18.1 s, lacked the edit, and were not `confirmed`. That is half a minute on the peers' clocks, well within the four minutes that an old disk is to wait.
The read at 19.5 s had the edit, with the ship still at sea. No edit was lost.

**Cause.** A damaged disk was not an old one, so no read waited. The simulator shows two ways. The story's own run was not traced, but its half minute fits the first.

1. Changes beyond a hole are stranded, and the laptop shows an old copy that was pieced together. If the shipmate lacks one of them, that copy stays until the ship is home.
   The shipmate's base came at once, but an old copy is refreshed only once the council has been silent for 45 s.
2. After a lost commit no document is marked at all, and reads gave the text from before it while a neighbour was sending it back.

**Fix.** A read of such a document waits while a neighbour is sending it, or has just come and has yet to say (`await_what_damage_took` in `peer/access.rs`).
It then refreshes an outdated old copy before it answers. A loss of writes is remembered until the peer is confirmed, in a slot of its own.

**Cost.** Such reads get 503 for as long as the document takes to come. With nobody sending they do not wait. Each read of a pieced copy that is behind moves its stranded changes once.
The list and searches do not wait for a damaged disk, and can lack such an edit until the next refresh.
A child at another site does not say which documents it is sending, so it is [waited for only half a minute](a-retry-doubles-after-an-unseen-rollback.md).
