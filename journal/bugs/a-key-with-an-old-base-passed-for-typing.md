# A key with an old base garbled a number unmarked, if anyone had just typed

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_key_with_an_old_base_is_held_against_a_colleagues_change_whoever_has_just_typed`

**How it showed.** bo made 45 read 48. A client with an older base put a 1 in front, a second after another client's key on another line. All read "148", with no conflict.

**Cause.** [The exemption for a typist's own keys](a-typist-had-conflicts-with-their-own-keys.md) belonged to the document, and skipped every unseen change.

**Fix.** A view notes the base of each single key. A client's own earlier keys had no later base than this one, so only a meeting in which all unseen changes are such keys is passed over.

**Cost.** None in memory: the note fits a shift's spare byte. Two clients of one peer that each send a key on one base, within three seconds, still pass for one typist.
