# Some old seeds and soaks hung, and were never traced

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** Two fuzz seeds spun in a save, and two soaks in `mirror`. In six seeds, trees never met or a council could not be restored. [The list](../untraced-seeds.md) has them.

The cause has not been traced.
