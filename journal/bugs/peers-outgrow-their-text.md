# With everyone in contact, a whole peer takes more than four times its text

- Class: promise
- State: open
- Found by: runs of the simulator at scale
- Cases: `memory-in-a-return`, `memory-among-700-sites`
- Test: none in `make test`. Both cases are expected to fail, and take minutes each

**How it shows.** `memory_multiple` has a bound of 4. Simulated, one run each:

| | Multiple | Largest peer |
|---|--:|--:|
| `memory-in-a-return`: two laptops return with 141,000 stranded edits | 14.1, on a returning laptop | 89 MiB |
| Some 30,000 edits, in three documents | within the allowance | |
| `memory-among-700-sites`: a surge, and 70 sites back from missing it | 7.4 | 69 MiB |
| `many-sites-quick`: the same with 100 sites | 0.43 | 14 MiB |
| `thin-surge-quick`: 600 edits a second on links of 8 kbit/s | within the allowance | 15 MiB |

Cleanup ends in all five. The last two are in `make test`.

**Cause.** Not traced. Views are trimmed, so the likeliest are what a returning peer keeps for each stranded edit, and what a hub keeps for each link.

**Under overload of the processors** it can [pass any multiple](../overload.md#what-is-not-cured), and no test that is expected to fail shows that: the simulator does not model a processor.
`headroom-steps` on real processes overloads them. Left to try: a peer whose turns run late passes that down the tree, and those beneath it pace their clients' edits.
That would tell a slow processor from a thin link, on which editing must not wait.
