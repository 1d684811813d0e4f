# A power cut and one damaged bit or sector lost saved edits, with no report

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `one_bit_after_a_power_cut`, `one_sector_after_a_power_cut`, `power_cut_tears_the_log`, `both_logs_are_hit_after_a_power_cut`
- Test: `a_power_cut_and_then_any_harm_to_one_file_loses_no_commit` in `crates/node/src/disk/log/tests.rs`

**How it showed.** A ship with a link saved ten readings and lost power. With one sector of its log zeroed, seven were gone, and no loss was
reported. A cut that tore the sector being written did the same by itself.

**Cause.** The log's copy was synced before "saved" only if no link was alive. Damage to commits that the copy lacked looked like a torn
tail. The fuzzer dropped any damage to a log that the store did not itself report, and `make damage` stopped the shore first.

**Fix.** Every commit is synced in the log, and then in its copy. That goes for others' edits and the council's votes too, since a peer that
has acknowledged those must not forget them in silence. The fuzzer now keeps all damage to a log, tears the sector being written, and harms
one of the two files under a running peer. `make damage` has ships that lose power in contact, and neither it nor the judge excuses one
harm.

**Cost.** Two syncs for each commit, on every peer, where there was one. [Timed](second-sync-slows-a-shared-disk.md).

**Independent reading.** Read; `power_cut_tears_the_log` held on real ext4. By reading, a commit whose copy cannot be synced at all stays in the
log although it failed. The API allows that.

**Damage to both copies.** The same harm to both is reported. `two_harms_to_the_last_commit_go_unreported_only_if_a_power_cut_leaves_the_same_bytes` tries every pair of harms, with the tally's renames undone too.
Each pair that goes unreported leaves files that a torn commit leaves as well, with at most one harm after it. That commit was never called saved, so no reader can tell the two apart.
A third synced mark would cost each save [another wait](../one-wait-for-a-save.md), and move the same limit to three harms.
