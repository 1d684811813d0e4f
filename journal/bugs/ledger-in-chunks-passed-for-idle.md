# A removed ship changed its parent every half minute, and never got a ledger that came in chunks

- Class: hang
- State: mended
- Found by: the fuzzer, in seed 535 of `make test`, with the first form of [the fix for long greetings](long-greetings-begin-again.md)
- Test: `the_first_seeds_pass` in `rigs/lab/tests/simulated/fuzzer.rs`, whose seed 535 fails without the fix

**How it showed.** A peer on 2 kbit/s was forty entries behind. For two hours it took two peers ashore for its parent in turn, and read nothing new.

**Cause.** A peer keeps a parent that is in the middle of a long message. In chunks the ledger was many short ones, so the link passed for idle, and the other peer, which had also read further, drew it away. With the fuzzer's small limits it could list too few of the chunks that it kept.

**Fix.** A message whose chunks are arriving counts as a transfer (`LongMessages::receiving_since`). Its sender does not count it, and may leave for a better parent.

**Not scripted.** A removed ship that fetched a ledger for 200 s kept its parent without the fix too. So the seed has some further condition, which was not found, and a change to the protocol may take its history away.

**Independent test.** On real peers, a removed ship on 2 kbit/s was 400 invitations behind. It was home as soon with either peer ashore paused meanwhile as with neither, in one run each. Which was its parent, and whether chunks were arriving just then, was not seen.
