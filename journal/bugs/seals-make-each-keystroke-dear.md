# Seals make a fast typist's keystrokes many times dearer

- Class: promise
- State: mended
- Found by: `make figures` at baa77075
- Cases: none
- Test: `so_is_typing_in_a_text_that_has_no_white_space` in `crates/protocol/src/seals/tests/mod.rs`; the time is measured, and not tested

**How it shows.** Simulated `week-away` took 993 s of processor time for its seven days at d614c6e3. At baa77075 its first 80 minutes took 191 s, which is about 24 times as much for each edit.
That run had several threads and the older one a single core, so some of it is the scheduler's. It was stopped with over four hours to go. Seals also took 40% of the fuzzer's time at 753dc47e.

**Cause.** Two authors there type 20 keys a second each, all over one document, and so have many pending seals. Of 333 samples, 222 were in `Issuer::issue` and 36 in `Own::follow`.
Each key runs `allow_repetition` on every pending seal and saves them all again, and each change by another has them all judged. So many lookups also have `LiveIndex` sort the whole document, several times a key.

**Fix.** Only the seals near a change are looked at, and only those that have changed are saved. A key now takes about twice what it took without seals. [The figures](../what-a-seal-costs.md).
