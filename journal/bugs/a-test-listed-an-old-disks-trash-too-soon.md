# A test listed an old disk's trash before it had caught up

- Class: promise
- State: mended
- Found by: `make test`, in one run of two
- Tests: `going_back_on_a_backup_guesses_at_no_attachment`

**How it shows.** The new test failed with "this peer is still joining or catching up".

**Cause.** It asked for the trash right after the start of a restored folder. An old disk rightly refuses that while it is being fed.

**Fix.** The test waits until the peer is confirmed, and demands the same as before. It then passed 128 times, 64 at once. Nobody else has read that change.
