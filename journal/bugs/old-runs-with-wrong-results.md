# Some old runs gave wrong results, and were never traced

- Class: wrong
- State: open
- Found by: an independent reading of the project's record
- Cases: `only_a_camp_lists_a_collision`
- Test: that case, which is expected to fail, shows one way to the collision. None for the rest, since the soaks' script and records were not kept

**How it shows.** Soaks of `mirror` doubled, garbled or undeleted lines, and a partial peer listed a collision that a full one did not: see [the list](../untraced-seeds.md).
In [the stories](../runs-of-the-stories.md), edits that had changed sides were called `exact`, and a peer lost contact over a sound link.

The cause has not been traced.
