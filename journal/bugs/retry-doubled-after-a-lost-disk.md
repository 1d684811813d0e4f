# A retry took effect twice after its receipt was lost or damaged

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `retry_after_a_lost_disk`, `retry_doubles_its_edit`, `draft_doubles_on_an_empty_disk`
- Test: `a_retry_takes_effect_once_after_an_old_or_empty_disk`, `a_retry_that_comes_before_its_first_try_is_back_is_told_so_and_reported` and `a_bare_keystroke_takes_effect_once_though_it_is_retried_on_an_empty_disk` in `rigs/lab/tests/simulated/old_disks.rs`, and all of `retries.rs` beside it

**How it showed.** An append reached everyone, its peer came back with an old or empty disk, and the retry was saved again. One bit in a receipt did the same. The page
took `base-too-old` for "never saved", and typed its draft in again. The fuzzer gave up all retries at a lost disk or damage; it now makes them.

**Cause.** Receipts were on one disk only, and a peer did not know that it had lost any.

**Fix.** An edit without `base` leaves a stub, which travels ahead of it to every peer and comes back the same way (`reports/stubs.rs`). The retry gets the first ids.
A peer notes any sign of lost receipts, and for a day adds `maybe_saved_before` wherever it cannot know. The page then lists the draft as perhaps saved. If a first try
comes back after its retry, the peer reports a loss of kind `doubled`. That report cannot be dismissed while it is hidden.

**Cost.** About 8 bytes on each link, and 36 on every disk for a day, for each append, and each other edit without `base` that is more than a keystroke. Keystrokes and the
page's edits leave no stub. The lab's typists name no base, so their appends, pastes and range deletes all do: with 32 peers and the usual mix at 1,000 edits a second,
`bytes_per_edit` rose from 4.19 to 4.89 (simulated, one run each). `peak-short.toml` gave 4.21 with stubs of 7 bytes, which passes and misses the goal of 4. The formats of the disk and the wire change.

**Tried.** Two retries still take effect twice, and are told that they may have.

- One that comes before the first try is back, as on a restored laptop alone at sea. Take one history in which the first try was saved after the backup and reached the shore, and one in which it never got to the peer.
  The restored disk and the request are the same in both. In the second the edit must be taken, since a laptop at sea must be able to edit. So no program can prevent it. To take one copy out afterwards was tried, and [lost both](undoing-a-double-lost-both-copies.md). If the disk was rolled back beneath the file system, the report is all that says so.
- A keystroke without `base`. A client's id is arbitrary, so a hash that is safe to act on takes more than the four bytes that a keystroke may cost. There is no report.
  Fuzz seed 400411422 was the same the other way round. A backup caught an append of one character that was never answered, and a power cut took it from the disk. So its retry was saved, and the backup later
  brought the first try back. Every append now leaves a stub. The fuzzer's checker would still call that history doubled.

**A stub for every keystroke** was built too, by taking out the exception in `clients/edit.rs`. The keystroke's test then shows no double, and the retry is answered as saved.
With 40 peers at 8 stations and 1,000 edits a second for a minute, `bytes_per_edit` rose from 5.30 to 14.22, and the 99th percentile of delay for open documents from 1.9 s to 3.5 s (simulated, one run each, too short for cleanup to end).
The gate of the peak scenarios is 8 bytes, and their typists name no base. They were not run with it. By reading, keystrokes would also count among a document's 200,000 stubs, and push out those of appends within the day.
So it was taken out. Next would be to refuse a patch without `base`, which changes the API and the scenarios' typists, or to send keystrokes' stubs only to the author's parent, which helps only while that peer is asked again.

**Refusing such a keystroke** was built next: while a peer may lack receipts, it answered every keystroke that has no `base` and no receipt with `base-too-old` and `maybe_saved_before`. That is three lines, and no bytes.
The keystroke's test then shows no double. But a first try looks just like a retry, so a laptop took no such keystroke for a day after any restore, copy or damage to its records, and for as long as it stayed unconfirmed at sea.
227 of the fuzzer's first 600 seeds failed, and each failure that was read was "rejected the valid edit". That breaks S6 for every such client, to spare one character that comes with a warning. So it was taken out.

A preview carries only its receiver's stubs if there are over 256, so a shipmate that is passed that preview gets its own with the markers. Until then it is as in the first case.

**Independent reading.** It found that [another edit could pass for a retry](another-edit-passed-for-a-retry.md), and that [a day's stubs filled the memory](a-days-stubs-filled-the-memory.md).
Both are mended. Two copies on one ship each got their stub back among 400 others. Renames, write-offs and damaged stubs were left to 2,000 fresh seeds of the fuzzer, which passed.
A second reader showed on real peers that taking a copy out could lose both.

**A later reading.** The proof for a retry that comes before its first try is back holds, by reading.

**The rest.** [A known id never runs again](../a-known-id-never-runs-again.md). A bare keystroke leaves a stub, and an edit that names a run is never applied by another. What no program can prevent is reported.
