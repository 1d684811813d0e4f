# A peer that was cut off worked harder and harder

- Class: promise
- State: mended
- Found by: a run of `bad-day` on 600 real peers
- Cases: two stations of five, with 2,000 documents and 20 edits a second, are cut off for eight minutes in the real lab
- Test: `only_the_edits_that_may_have_come_are_looked_for` in `crates/node/src/engine/awaits.rs`

**How it showed.** During a blackout the peers' processor time rose from 13 cores to 37, though each site heard a hundredth of the edits. On eleven peers it rose from 0.16 of a core to 0.35 in seven minutes.

**A wrong guess:** seals. They had 3% of the samples on those peers. The simulator does not show the rise at all.

**Cause.** The lab measures delay by asking each peer to `await` sampled edits, and in an outage those pile up. The engine went through all of them, resolving each one's name, whenever anything had happened.
That had 42% of the samples, and only a cap of a tenth of a core for each peer held it.

**Fix.** Awaits are kept by stream and counter. Only those are looked at that the peer holds, or that its newest checkpoint has.

**Cost.** None. A peer that has stranded changes, or whose ledger has renumbered any ids, still looks at all, within the same cap.
