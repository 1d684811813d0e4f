# A newcomer took a ledger of over 16 MiB for garbage, and never joined

- Class: hang
- State: mended
- Found by: a scenario of two shipmates with the past of `target.toml`
- Test: `a_newcomer_joins_though_the_ledger_is_over_16_mib` in `rigs/lab/tests/simulated/age.rs`

**Cause.** Messages wait while a peer fetches the old streams of a cut, and 16 MiB of them ended the link. The next link was meant to go on from there.
But the ledger itself is the first of those messages, and the fetch's answers come behind it. So no link got anywhere.

**The made-up past.** It explains the size, and not the limit. A removal lists its peer's recent streams, and with 1.6 million starts shared by two members, each of 3,000 removals has thousands.
With nine members and the same past, 1018d544 joins in the simulator. A real fleet would get there much later, but its ledger only grows.

**Fix.** Ledgers, subscriptions and their chunks are counted apart, up to the 1 GiB that one message may have. Without the fix the test counts garbage.
On real peers, with 10,000 documents, the newcomer was a member after 26 s. That is one run of a development build on a busy machine, and the largest peer took 274 MiB.

**Not chosen.** To leave out the largest message would do beside a shipmate. Between sites a ledger comes in chunks.

**Beside it.** `status` walked every stream whenever the stable cut was not known to be everywhere, as while a newcomer fills. It now asks only of this peer's unstable edits, and of its oldest and newest stable ones.
