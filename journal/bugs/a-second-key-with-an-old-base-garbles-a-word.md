# A second key with an old base garbles a word, with no conflict

- Class: wrong
- State: open
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_second_key_with_an_old_base_garbles_a_word`
- Test: none

**How it shows.** A client has a document open, and bo makes "valve" read "valves". Half a minute later the client, still on its old base, sends a key on another line, and then a "d" behind "valve".
Both peers read "valveds" at rest, with no conflict. So it goes when each deletes one letter ("alv"), or one digit of 45, which leaves "Set the pump to  psi". That breaks K3.
Without the first key, all three are conflicts. Replaced letters, and the other changes to numbers that were tried, are marked either way.

**Cause,** by reading. This is left of [the key with an old base](a-key-with-an-old-base-passed-for-typing.md). In `place` of `clients/edit.rs`, any earlier key of the client's gives `Sight::Live`, ahead of the test that the base is recent.
So a colleague's change of any age passes for live typing.
