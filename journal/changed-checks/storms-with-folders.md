# Changed checks: storms with folders

Seven places where the fuzzer failed a peer that did as the manual says. They have had [a second reader](since-b400a554.md).

| Where | Seeds | What was wrong | Now | What is still demanded |
|---|---|---|---|---|
| `fleet/after_poll.rs` | 2639320995, 2579587974 | A peer that acknowledges a checkpoint had to show a document whose give-up it had read, if that came later in the ledger. | A document that it has read to be closed is left out. | Write-offs still go by the checkpoint, and the given-up text must be in its losses. |
| `fleet/give_ups.rs` | 1355920828, 1975898726, 2012226119, 3674949263 | A write-off was blamed for a document, or its seals, that an operator's give-up emptied in the same turn. | A document whose give-up has been decided is left out. | Of every other, nothing that a sound peer holds may be written off. |
| `check/survival.rs` | 1303906610 | The member that is kept away had to report a write-off that it had not read of. | In that verdict it answers for those that it has read of. | The verdict after its return holds it to all. |
| `fleet/outcomes.rs` | 266346580 | `absent` is checked at every read, and could not end without a look. It ends when another peer deletes the targets that were back. | It may return to its earlier verdict. | Exactly that verdict, and only if the edit is no longer undone. |
| `fleet/outcomes.rs` | 4278558524 | The judge took a marker for present unless the peer's purge level covered its delete. A base that is pieced together after the ledger was lost may lack more. | `unchecked` passes too. **This is weaker.** | A write-off must have left that document short of markers, and the author's own delete, stable or written off, must have hit what the edit stands on. |
| `fuzz/storm/damage.rs` | 4116187741 | The operator gave up no document while a refused newcomer did not call it damaged. | Peers outside the roster are not asked. | All the rest. The operator only does what status advises. |
| `fuzz/storm/disks.rs` | 3470223817, 3103356159 | The only voter may lose its disk if another member has all that it had decided, on its disk too. That was judged from a running peer's memory, though damage had taken its ledger. | The heir's disk must have a ledger. **Such storms are no longer drawn.** | Any other damage to the heir is drawn as before. |

In the last kind no disk has the newest ledger, which [the council's limits](../../docs/council.md#the-limits) exclude. In 3470223817 neither peer had any. In 3103356159 the voter went back to before an earlier restoration,
and the other peer's bases were of a checkpoint that the new history will not reach. It waits for good, with its text readable. Neither was mended.
