# The fuzzer's operator restores the council on a copy that is away, and forks the fleet

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_the_fuzzers_operator_restores_the_council_on_a_copy_that_is_away` in `rigs/lab/src/fuzz/storm/disks.rs`

**How it showed.** Fuzz seed 400346631: "peers have read different members for epoch 2", and then "lost: at the end peer-3 lacks …". Peer 3 was kept away, and
had been put back from a copy of the days when it was the only voter. It decided nothing, as it should, until the fuzzer ran `restore-council` there.
The old council was alive, so the fleet forked, and the two sides refused each other. The edits that peer 3 lacks are on the other side.

**Cause.** The fault is the fuzzer's. `status` and the [manual](../../docs/operating.md#a-lost-council) say to let such a copy meet the others first, and that restoring
beside a live council forks the fleet. `give_up_the_hopeless` brings the absent member back only if a document is still damaged, but restores
wherever `status` asks for it. It takes damage that has been mended, on any peer, together with such a copy on the peer that is away.

**Tried.** Neither the program nor the fuzzer is changed. A copy that reaches nobody cannot tell a live council from a lost one. The fuzzer should bring that
peer back before it restores there, as `calm` does, and that change needs an independent reader.
`a_former_voters_copy_needs_no_restoring_once_it_is_back` shows that the same fleet then keeps every promise.
