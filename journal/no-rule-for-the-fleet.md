# No rule slows the fleet

**The problem.** [The rule that slowed authors](back-pressure.md) took a return for an overload. 600 peers at their ordinary 1,000 edits a second refused 66,149 edits after an outage,
and another such fleet 413,126. Its hubs computed for under a third of that time: they were short of uplink, and then of cores for a moment. The rule also held each save for up to two seconds.
That hold was the whole of the `save_p99` of 2.0 to 2.2 s in every large run. It had been tuned twice, and had refused ordinary edits after each time.

| Design | |
|---|---|
| Pace all authors while a quarter of the members are behind with full processors | The old one. A peer cannot tell a backlog that will end from one that will not, and a hub counted for all beneath it. |
| The same, but only while new edits exceed what the fleet has been seen to take | Not built. That rate is unknown until it has been exceeded, and falls with any slow machine. A save would still wait for another machine. |
| Refuse a socket that is far ahead of its own peer | Not built. Not to read it bounds the memory as well, and needs no error. |
| **No rule. A turn takes requests for 50 ms, and a full queue stops the reading of sockets** | Chosen. It removes a message, three measures and some 700 lines. |

`overload.toml`: 32 real peers on one core are asked for 3,000 edits a second for four minutes, which is over twice what they can do. One run each, on a busy machine.
In these two the lab's users sent every edit, however many were unanswered.

| | The old rule | No rule |
|---|--:|--:|
| Saved | 368,766 | 561,876 |
| Never saved | 322,886 | 38,091, all with a base that had grown too old in the socket |
| Largest peer | 82 MiB | 81 MiB |
| `save_p99` | 2.0 min | 7.4 min |
| `delay_p99` | 51 s | not caught up, since saves went on to the end |

Given ten minutes to settle, the fleet with no rule did come to rest, with nothing lost and 84 MiB. So the rule saved no memory. What it did was to shed half of the load, by which the run ended in time. [The lab's users now hold back](changed-checks/users-hold-back-in-an-overload.md) instead.
The run then passes, with 443,475 edits saved, 84 MiB, a `memory_multiple` of 1.1, and both `save_p99` and `delay_p99` at 19 s.

**The cost.** A fleet whose relay cannot pass on what its authors save falls further behind for as long as that lasts. Its journals grow, and cleanup waits.

**A wrong guess:** that peers which slow their own clients would spare the root. Each has an equal share of the processor, and the root needs several.
