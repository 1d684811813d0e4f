# Real `peak-short` ends with markers

- Class: promise
- State: open
- Found by: `make figures WITH="--only real/peak-short"` at baa77075, once, with 600 peers on 32 cores and one disk
- Cases: none
- Test: none

**How it shows.** The run fails: two minutes after the load, with all in contact, `base.0.3` still has 504,522 markers, and others have some too. `cleanup_lag` was 324 s.
Only the first three failures were kept, and all were of this kind. [The record](../../scenarios/figures.json) has the other figures.

**Cause.** Not traced. The machine was overloaded in the surge, with a load of 400. The simulated run passed at 82022313, which has seals too.
Look first at [what seals cost](seals-make-each-keystroke-dear.md), and at the answers that are published after the load has ended.

**It is new since d614c6e3.** Three runs each, in turns, on another machine of 32 cores that did nothing else: `driftline-lab run scenarios/peak-short.toml --mode real`.
The newer build had the seals of 82022313, and so not the last two cuts of their processor time.

| | `delay_p99`, s | `save_p99`, ms | Bytes an edit | Largest peer, MiB | `cleanup_lag`, min | Processor, s | Passed |
|---|--:|--:|--:|--:|--:|--:|--:|
| d614c6e3 | 15.4, 10.0, 18.1 | 1,119, 1,075, 1,019 | 5.15, 5.12, 5.10 | 129, 109, 134 | 4.5, 4.5, 4.4 | 4,915, 4,512, 4,540 | 3 of 3 |
| One wait for a save, `run` and seals | 4.4, 5.0, 4.7 | 501, 476, 567 | 4.57, 4.63, 4.68 | 106, 110, 112 | 5.5, 5.4, 5.3 | 4,887, 4,958, 4,980 | **0 of 3** |
