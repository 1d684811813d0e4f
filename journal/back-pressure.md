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
