# The fuzzer fails a wait for a document that is damaged on every disk, without following its advice

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `the_operator_follows_the_advice_to_give_up_a_document_that_is_damaged_on_every_disk` in `rigs/lab/src/fuzz/storm/advice.rs`

**How it showed.** Fuzz seed 400413889: "still waits after its advice was followed", for `Damaged`. Both members' copies were.

**Cause.** The fault was the fuzzer's. The advice is to connect, or else to give the document up, and its operator only connected.

**Fix.** If ten minutes of contact have not ended the wait, and every member's copy is damaged, it gives the document up, as it does in a calm. The wait must then end. Seeds that spare a copy may still give nothing up.

**Cost.** None.

**Independent reading.** See [the verdict](../changed-checks/returns.md).
