# After damage and two starts, a withdrawn seal was published

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 863000375 with `--bad-disks` shortly before 3d8ded76
- Cases: none
- Test: `lines_that_damage_may_have_withdrawn_are_gone_for_the_next_start_too`

**How it showed.** A peer started, and wrote a seal of twenty minutes before into the companion of a document that had been given up since.

**Cause.** By reading, the first start after the damage ignored the pending seals before the hole, and closed the hole. With no seal left it never wrote the slot again, so the next start found those lines sound.

**Fix.** A start that finds a hole there writes the slot anew.
