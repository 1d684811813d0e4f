# Real `peak-short` took twice the bytes after the fixes of 0.11.0, and did not catch up in time

- Class: hang
- State: partly mended
- Found by: timing it in turns against b07357ca
- Cases: none
- Test: `scenarios/peak-short.toml`, with `driftline-lab run --mode real` on 32 idle cores, left markers in one run of three. It is too large and too unsure for `make cases`

**How it shows.** Three runs each, on one idle machine with 32 cores.

| | b07357ca | 14c97ed0 |
|---|--:|--:|
| Gates | Pass, 3 of 3 | **Fail, 3 of 3** |
| `delay_p99`, s | 4.3, 4.7, 4.0 | 5.0, 9.0, 5.5 |
| `save_p99`, s | 2.4, 2.4, 2.3 | 1.1, 2.0, 1.2 |
| Bytes an edit | 6.7, 6.9, 6.5 | 13.6, 18.2, 15.1 |
| Largest peer, MiB | 98, 104, 101 | 146, 158, 149 |
| Processor, s | 6,579, 6,225, 6,257 | 8,289, 8,601, 8,532 |

At the end markers were left in all three. In two, peers lacked changes that no peer had called saved. In one, the lab found texts that differed from what it expected: that may be a preview beyond the 16 documents that it asks about, which is not proved.
Only the first and last few failures of each run were kept.

**Cause.** Not traced. 14c97ed0 has [the seals for a typist's own keys](a-typist-had-conflicts-with-their-own-keys.md), which raised bytes in the same way. Nothing slows authors in the surge now, either.

**With that mended,** one run at 8f45414b, on another machine with 32 cores, passed every gate: `delay_p99` 3.5 s, `save_p99` 1.3 s, 6.6 bytes an edit and 99 MiB. So those seals are the likely cause.

**What is left.** In [three runs in turns](../runs-of-the-peak.md#after-the-work-on-returns) at 8bf879bd, no text differed, but one left 189 markers at a site. Their cause is left, and the reason for the texts that differed.
