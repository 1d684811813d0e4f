# A second key with an old base garbles a word, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_second_key_with_an_old_base_garbles_a_word`
- Test: `a_second_key_with_an_old_base_is_no_live_typing_beside_an_old_change`, `a_typist_who_is_far_ahead_of_a_stalling_peer_publishes_no_seal_for_each_key`

**How it shows.** A client has a document open, and bo makes "valve" read "valves". Half a minute later the client, still on its old base, sends a key on another line, and then a "d" behind "valve".
Both peers read "valveds" at rest, with no conflict. So it goes when each deletes one letter ("alv"), or one digit of 45, which leaves "Set the pump to  psi". That breaks K3.
Without the first key, all three are conflicts. Replaced letters, and the other changes to numbers that were tried, are marked either way.

**Cause.** This is left of [the key with an old base](a-key-with-an-old-base-passed-for-typing.md). In `place` of `clients/edit.rs`, any earlier key of the client's gave `Sight::Live`, ahead of the test that the base is recent.
So a colleague's change of any age passed for live typing.

**Fix.** Such a key is first held against the colleagues' changes that are over three seconds old, word by word. Only newer ones are live typing.
The same garbled a word if the colleague was another client of that peer, on the same base, since its key passed for the typist's own. A key that meets nothing after a pause of ten seconds, or six in a busy document, now ends that claim for all before it.

**Wrong guess.** At first whole sentences were compared, and any key after a pause ended the claim. A client that is far behind a starved peer then published a seal for each key: 12,114 bytes for the 30 keys of its test, against under 300 now.
Runs of `three-days` with that build published twice the seals and fell early, though this was not proved to be the cause. They have not been repeated.

**Cost.** A client that is over three seconds behind its own peer gets a conflict where it types in a word that a colleague has changed. Two clients of one peer that send keys on one base, with no such pause, still pass for one typist.
