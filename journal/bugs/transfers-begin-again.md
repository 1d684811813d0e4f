# A transfer that outlasts its contacts begins again for ever

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `paste_never_leaves_a_laptop_that_is_shut_down`, `base_never_arrives_over_a_backup_link`, `base_under_128_kib_never_arrives`, `base_never_arrives_from_a_sender_that_restarts`, `four_abandoned_parts_stop_all_resuming`, `nine_ships_never_get_a_large_document`, `text-off-for-five-days`, `wire-worn-camp`
- Test: `contacts_that_are_shorter_than_a_transfer_add_up_whoever_restarts` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A paste of 1 MB never left a laptop that is switched on for each call, nor did a line in another document. With nine ships, none ever got a large manual.

**Cause.** Progress was thrown away: for changes, for bases under 128 KiB or begun on a link that seemed fast, at a sender's restart, after four days, and beyond eight kept bases or four kept parts.

**Fix.** [One rule](../../docs/protocol.md#limits), which goes by time alone: a base or a large change that has been crossing for two seconds is on the disk at both ends, until it has arrived.
The receiver names its part by a hash of just those bytes, so nothing else has to match, and a wrong part can only cost time. Bounds are for each neighbour, so no ship pushes out another's.
Short debts pass a long transfer. Three siblings had the same effect: the stubs ahead of a base, which now travel with its bytes; a repair that its receiver's checkpoints passed; and
the cut that each new link carries, which now goes by a log that both ends keep. [The rest of a greeting](long-greetings-begin-again.md) came later. The message "that again", which spared a large change a second crossing, is gone.

**Cost.** A slow transfer is written once more at each end. A large change is coded without what its link has learnt. A base that passes for short is coded twice if it is not.
A link that needs a log of cuts takes a round trip more to start. A base that is kept for a removed ship, with any text that has been deleted since, stays on its sender's disk until that ship returns or is retired. The formats of the disk and the wire have changed.

**Independent reading.** Read for a splice of two different things: the hash is of the very bytes that are left out, and a delta's checksum covers the whole resulting text.
On real peers, six runs of 14 short contacts between a ship and two hubs, with kills at either end, removals, deletes and pastes of 400 kB, and a checksum in each line: no wrong line was ever read, and all ended alike.
Found: [the same documents filled every contact](same-documents-fill-every-contact.md), and [the part of a repair stayed](part-of-a-repair-stayed.md).
