# A flush can empty a log whose blobs have been damaged since

- Class: lost
- State: open
- Found by: an independent trace of `driftline-lab fuzz`, seed 2579587306 at 9e573b87
- Test: none

**How it shows.** In the simulator, blobs vanished under a running peer, the store's head among them. Two keystrokes could then be read only in the older log, which the next flush emptied. The next start reported `unknown` losses.
It has not been shown on real peers.

**Cause.** A log is emptied once the blobs that replace it are synced. Only their head is read back first. A start that finds neither copy of the head also deletes the layers, which only the head can index.

**What holds.** A flush that finds the head gone writes it again from memory before it empties either log, as `the_older_log_is_kept_until_a_sound_head_stands_for_it` shows. So it takes damage past parity to the flushed edits themselves.

**What was considered, and not tried.** To reopen the store there would drop every layer, and so lose more. To read each flush back would only narrow the gap, since the same damage a moment later leaves no log either.
The layers could be searched for blocks with sound checksums.
