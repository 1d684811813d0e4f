# The first peer at a site waits minutes for an old fleet's past

- Class: promise
- State: open
- Found by: a simulated empty disk with the past of `three-years.toml`
- Test: `known_issue_the_first_peer_at_a_site_reads_nothing_until_it_has_the_past` in `rigs/lab/tests/simulated/age.rs` is expected to fail

**How it shows.** With no shipmate running, a newcomer or an empty disk reads its open documents after 3.1 minutes on a link of 352 kbit/s, and after 3.7 s in a young fleet. Nothing is lost.

**Cause.** A peer reads nothing until it has a ledger, whose cut has [every stream](../old-streams.md), and a base is coded against that cut.

**Next.** [Two designs](../a-newcomer-and-the-past.md) would let it read sooner. Neither is built.
