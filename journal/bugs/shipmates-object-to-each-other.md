# Shipmates who typed together at sea raised conflicts, and their seals piled up

- Class: wrong
- State: mended
- Found by: `no-checkpoints.toml`, which slowed to 4 ms a key within minutes
- Test: `shipmates_who_take_turns_at_rewriting_each_others_words_raise_nothing` in `rigs/lab/tests/simulated/conflicts.rs`

**How it showed.** Two laptops at one site, out of the council's reach, typed all over one document of 10 KB. It always had 10 to 20 conflicts, some over 1,000 characters long.
After ten minutes it had 1,170 seals, of which 890 were answers, and gained one a second. Each key passes over all of them.

**Cause.** A peer *objects* when one of its kept wordings is broken, is not published, and lies near a seal that may have crossed it. That is meant for prompt edits, which publish nothing.
A late wording was unpublished too, once a shipmate had edited under it and rightly removed its seal. With no checkpoint, every seal "may have crossed". Each objection was a conflict,
each conflict drew answers, and only a checkpoint let any of them go.

**Fix.** A wording that no checkpoint has never objects: it was published, and whoever removed it had seen it. And a peer that is out of contact removes those of its seals whose characters are all deleted.

**Left.** In the first 90 seconds of an outage, an edit is only in doubt, and a shipmate who types in the same word breaks its seal.
