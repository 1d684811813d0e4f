# With few file descriptors left, a peer answers reads and `status` with 503

- Class: promise
- State: open
- Found by: [a trial story](../runs-of-the-stories.md) that is not in this repository, in five runs of six
- Cases: none
- Test: none

**How it shows.** A running peer is left 12 to 26 descriptors. It answers 503, against S6 and W4, and goes on by itself once it has more. Nothing is lost.

**Cause.** Not traced. [Idle connections](idle-connections-under-a-low-limit.md) can no longer use the descriptors up, but the story has not been run since that fix.
