# Sparing packets

**The problem.** A site of `quiet` that is not [metered](metered-links.md) moved 38 MB a day for two edits a second in the whole fleet.
Links were tuned for a steady stream: each pause in typing looked like a dead parent and earned pings, and each keystroke in any document crossed every link in a packet of its own.

## What was done

The parts were built together, so only their sum is measured. [The network](../docs/network.md#sparing-packets) has the rules.

- While traffic is bursty, a silence earns no early ping. The price is that a dead parent is then noticed after 4 s at the soonest.
- While it is bursty, changes to documents that nobody at a thin site has open wait up to 2 s for company. Under a steady load nothing changes.
- The table of acknowledgements, and who is in contact, cross a link as differences.
- The spare is solicited every four minutes, where it was every 100 s. Its connection needs no more.
- A metered site holds its own edits for 2 s on their way up.

Smaller headers were not built.

| Simulated, at the median site | MB a day before | After | `delay_p99` before | After |
|---|--:|--:|--:|--:|
| `quiet` not metered, first 20 minutes, before the change to the spare | 38.4 | 12.8 | 1.21 s | 1.21 s |
| `huts`, all 24 hours | 1.57 | 1.47 | 7.5 s | 8.2 s |
| `quiet`, first 20 minutes before and first 10 after | 2.09 | 1.97 | 6.5 s | 7.5 s |
| `mean`, first 3 minutes before and first 2 after | 61.5 | 56.8 | 6.1 s | 6.7 s |

In the first row, `all_p99` rose from 1.4 to 3.0 s: that is the wait of documents that nobody has open.

**A steady load gained nothing.** `peak-short` takes 4.28 bytes an edit, where it took about 4.2 and the aim is 3.6. Payload is 62% of that, headers 22% and redundancy 12%.
So the next things to try are fewer parities, and fuller packets or smaller headers.

**Real processes agree.** One base and five metered stations, at one edit a second for six minutes, counted at the emulated link with QUIC's own packets:
2.02 MB a day and a `delay_p99` of 7.3 s, against 1.90 MB and 7.3 s simulated.

## What went wrong

- **The test of an idle site's 5 MB has a thin margin.** It takes the worst site over two hours of random stalls, so any change of timing draws it again. It rose to 5.24 while the six-hour figure stayed at 4.38.
  With the rarer spare it gives 4.3, and eight seeds give 4.2 to 5.2.
- **Two metered trees could each wait for the other's call.** A majority leaves it to a metered site to call. But after a removal that one side has not heard of, both sides are the majority of their own roster.
  A fuzzer's seed stayed split for an hour. Now a metered tree calls whenever it is in doubt, as its search already defined that. The cause was read from the trace; the seed no longer draws the same story, so no test holds the fix.
