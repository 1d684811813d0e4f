# Slowing authors down

Beyond what the processors can take, [the backlog grew without end](overload.md#what-is-not-cured), and cleanup waited for it. [The manual](../docs/network.md#overload) has the rule that we chose.

| Option | |
|---|---|
| Limit each author's edits that are not yet stable | It needs no message. But it stops a ship that is out of contact, and everyone while one link is thin. Not built. |
| Go by the lag that links already tell each other | That lasts for minutes after a single long turn, and says nothing of a backlog. Not built. |
| Only stop reading from clients | No new error, but the backlog moves into their sockets, and its bases grow too old there. Not built. |
| Only refuse | Every client would see errors, and `import` would fail. Not built. |
| **Pace edits while some member is both behind and out of processor time, and refuse only a socket that runs far ahead** | Chosen. |

`scenarios/overload.toml`, with 32 real peers on one core, one run each, on a machine with up to ten times as many runnable threads as cores:

| | Before | First version | With patience in seconds | And with late bytes |
|---|--:|--:|--:|--:|
| `memory_multiple` | 271 | 1.72 | 1.00 | 1.56 |
| `all_p99` | infinite | 126 s | 87 s | 140 s |
| Edits saved | 483,061 | 223,593 | 250,002 | 164,861 |
| Verdict | not caught up | still cleaning up | passed | caught up, with markers left |

The last is what we kept. It caught up two minutes after the load, and was then nearly idle for most of a minute, we think for want of checkpoints. `overload-quick` passed with it, and had a multiple of 28 and markers left before.

## Wrong guesses

- **That patience could be counted in reviews.** A starved peer's turns take seconds, so it reviews seldom.
- **That a link's own warning of a backlog would do.** In the third run the root was saturated for a minute before it said so, and its word then took up to 30 s to arrive. Bytes that are unacknowledged for two seconds now count as being behind.
- **That the lab could take it.** Its user stopped reading while a send was blocked, and peers closed its socket. It now reads while it sends.

## The second rule

The first rule took one member's three seconds of arrears for the whole fleet's overload. Real `peak-short` had 40,000 to 56,000 edits refused. Now a member must be in arrears for 15 s more, and a quarter of those in contact must be.

105 real peers with the target's documents, where one of two hubs fails in a surge and the other is left with 93 children. One run each on a shared machine, whose load was higher during the second:

| | 1018d544 | The second rule, a hub's tick of 20 ms, and cached folder look-ups |
|---|--:|--:|
| Edits rejected | 28,309 | 0 |
| `save_p99` | 922 ms | 133 ms |
| `delay_p99` | 2.4 s | 3.8 s |
| Largest peer | 164 MiB | 161 MiB |

The three changes were not timed apart. That run has 30 s to settle. The second ended with markers left, and with peers lacking ids that no client had saved, which we take for seals on their way but did not trace.

**A longer queue was a wrong guess.** To slow before refusing, we first let a socket have ten seconds' worth waiting, and at least 100 edits. At the least rate those take 50 s. Real `peak-short` had a `save_p99` of 42 s, and still 2,561 rejected.
So the wait is now bounded by time: two seconds. The price is that a program which sends ahead can make 50 edits a second on each socket in an overload's first minute, and 5 after it.

Putting off compaction, history and the search for conflicts before slowing anyone is not built.
