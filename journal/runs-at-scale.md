# Runs at scale

Each figure is from one run, and is **real** unless it says simulated. All are from 0d7b917 or before. [Running the whole target](the-target.md) has later ones.

[The lab](../rigs/lab/REAL.md#on-many-hosts) explains the runs on many hosts. Those were virtual machines with one core and 4 GiB, whose
speeds differ by up to a factor of two, and whose traffic passes through tunnels that use the same core. Each played

    driftline-lab host SCENARIO --hosts $ALL --index $N --start $START --dir peers --notes notes

and then one ran `driftline-lab merge SCENARIO *.record --report OUT.json --html OUT.html`.

## A season, in the simulator

All figures here are **simulated**, at 3d2bc7a, before the store's last changes. [`season.toml`](../scenarios/season.toml) is
four weeks of 62 peers on 35 kbit/s links, with laptops that sleep, a pole that is in contact six hours a day, two vessels
removed and returned, and lost, old and empty disks. It takes 99 minutes on eight cores, and **passes every gate**.

    target/release/driftline-lab run scenarios/season.toml --report season.json
    target/release/driftline-lab plot season.json > season.svg

| | | Goal |
|---|--:|--:|
| Edits saved, re-anchored and refused | 59,648,698, 698,660 and 0 | |
| `peak_memory`, which is heap | 184 MiB | 256 |
| `peak_disk` | 122 MiB | 1,024 |
| `memory_multiple` | 2.3 | 4 |
| `cleanup_lag` | 5.1 days | |

![Cleanup's lag, markers, memory and disk over a season](../docs/images/season.svg)

Cleanup follows whoever has been away longest. On an ordinary day that is the pole, and markers wait under a day. The
longest wait begins with a vessel's outage on day 8, and outlasts its removal because another vessel is cut off that day.
The lag has gaps at night, when most members are asleep and there is no majority to reach.

The peak of memory is brief: the plotted samples never pass 20 MiB. Neither memory nor disk climbs steadily, but **each takes
a step when a vessel returns**. The disk's lowest level goes from 22 to 31 MiB on day 13, and is 31 at the end. The heap rises
by about 3 MiB on day 18, and ends at 9. Claims are kept for ever, and have [since been packed](a-hubs-memory.md#claims-and-holes).

In [a harsher return](a-vessel-comes-home.md), of 640,000 stranded edits, `memory_multiple` reached 7.6 and failed.

## 60 to 600 real processes on one machine

These are at d9e8388. [`scenarios/scale.toml`](../scenarios/scale.toml) has four fast
sites, stations of five peers on 352 kbit/s, 2,000 documents, and 1,000 edits/s for two minutes whatever the fleet's size.

    for stations in 8 26 56 116; do
      sed "s/count = 116/count = $stations/" scenarios/scale.toml > /tmp/scale.toml
      target/release/driftline-lab run /tmp/scale.toml --mode real --report scale-$stations.json
    done

The machine has 32 cores, 128 GiB and one virtual ext4 disk. It was busy with other work throughout, which shows in
`save_p99`. [The lab](../rigs/lab/REAL.md) kept up in every run. Processor, memory and disk are the kernel's counts, and bytes are
counted at the link.

| Peers | 60 | 150 | 300 | 600 |
|---|--:|--:|--:|--:|
| Correctness gates | passed | passed | passed | passed |
| Share of a core under load, median peer | 1.4% | 1.0% | 0.9% | 0.7% |
| … busiest peer | 4.2% | 4.9% | 7.4% | 9.6% |
| Peak resident memory in MiB, median peer | 24.7 | 23.9 | 23.7 | 24.1 |
| … largest peer | 29.7 | 29.2 | 33.3 | 42.7 |
| Peak disk in MiB, largest peer | 51.6 | 51.5 | 51.6 | 51.5 |
| Written under load in kB/s, median peer | 161 | 117 | 102 | 88 |
| Received in kbit/s, median site | 8.1 | 8.0 | 7.9 | 8.4 |
| Sent in kbit/s, median site | 2.3 | 1.9 | 1.7 | 1.5 |
| … busiest site | 42 | 82 | 134 | 272 |
| `bytes_per_edit` | 3.60 | 3.30 | 3.18 | 3.25 |
| `delay_p99` | 2.0 s | 2.1 s | 2.1 s | 2.4 s |
| `all_p99` | 2.0 s | 2.1 s | 2.1 s | 2.4 s |
| `save_p99` | 103 ms | 17 ms | 10 ms | 131 ms |
| `cleanup_lag` | 2.4 min | 2.4 min | 2.5 min | 2.9 min |

Link rates are means over the whole five minutes, of which three are quiet.

An ordinary peer's costs are flat. They even fall a little, since each user types less of the same total. What grows is
the work of the four hubs, each of which feeds a quarter of the sites: about 0.2% of a core, 0.5 MiB and 8 kbit/s for each
site more.

## Three days on 120 machines

[`three-days.toml`](../scenarios/three-days.toml), at ce6d982: 600 peers, 2,000 documents, and 86 hours at 150 times real
speed. **It passes every gate, at 16 edits/s and not the fleet's mean of 250.** That is 2,400 a real second, with the busiest
machine about 90% busy. At this rate the fleet used to collapse, until [slow peers learned to say so](overload.md#a-slow-peer-looked-dead).
No higher rate has been run since.
The four hubs' machines had four cores, because [one did not hold their packets](many-hosts.md#how-fast-the-clock-can-run).

The scenario has a peer that is silent for a day, and a vessel that is removed and returns after three with 10,000 edits
and its ordinary load. These were done to the machines, under load:

| Hour | |
|--:|---|
| 29 | The fleet is split in halves, with two hubs each, for 1.5 h. |
| 33 to 66 | Twelve power losses of 25 min, which drop unsynced writes: every hub's machine, two of them at once, the absent vessel's, and one machine twice running. |
| 40, 46, 62 | For an hour each, ten machines can hear but not send; three are cut off; one hub cannot reach the others. |
| 51 | The machine of `station.30` loses power, its record is saved, and it is destroyed. Its peers are removed at 56 h. |

![The report of that run](../docs/images/three-days.png)

Beside it is the last run before those changes, on other machines, with the same kinds of fault at about the same hours.

| | 16 edits/s, ce6d982 | 6 edits/s, fc933a4 |
|---|--:|--:|
| Edits saved | 4,371,987 | 1,650,901 |
| Lost, refused or destroyed | 0 | 0 |
| Never saved, for reasons that the gates allow | 43 | 0 |
| Re-anchored, all of them by removed peers | 45,316 | 23,358 |
| `cleanup_lag` | 25.9 h, the silent day | 3.3 days, not traced |
| `memory_multiple` | 0.82 | 0.51 |
| `delay_p50`, `steady_p99`, `delay_p99` | 2.6 s, 14 s, 8.1 min | 5.4 s, 59 s, 29 min |
| Peak resident memory in MiB, median and largest peer | 31, 116 | 28, 122 |
| Peak disk in MiB, largest peer | 99 | 86 |
| Share of a core under load, median and busiest peer | 6%, 44% | 7%, 49% |
| Seen from outside at hours 51 and 46, median and busiest machine: processor | 76%, 93% | 83%, 98% |
| … memory, page cache included | 33%, 35% | 38%, 41% |

- Delays mean little on this clock, since a real millisecond counts as 0.15 s, and the lab did not keep up. Nine tenths of the
  slowest hundredth is the vessel's return, and 4,061 pairs were lost in the post.
- **The absent vessel's hub grows for a day**, to about 50 MiB of heap where the others have 20. It seems to
  [keep old cuts for that link](overload.md#where-the-memory-goes), and that is not cured. Memory peaks in the split.

## The peak on 120 machines

At true speed, with five peers on each machine. Both passed every gate, the lab kept up, and no pair was lost in the post.

| | `peak-short`, a56e936 | `peak`, 4006dcc |
|---|--:|--:|
| Cores of a hub's machine | 4 | 1 |
| Edits saved | 328,401 | 2,929,955 |
| `delay_p99` | **2.4 s** | **3.7 s** |
| `steady_p99` | 2.2 s | 2.1 s |
| `all_p99` | 4.5 s | 18.4 s |
| `save_p99` | 11 ms | 8.6 ms |
| `bytes_per_edit` | 3.51 | 3.47 |
| Peak resident memory in MiB, median and largest peer | 29, 59 | 35, 85 |
| Share of a core under load, median and busiest peer | 1.0%, 22% | 0.9%, 14% |
| Machines' processors busy under load: on average, and the most in any slice | 14%, 68% | 12%, 73% |

Two earlier runs of `peak-short`, with one-core hubs, gave 4.2 and 5.4 s. The first had
[a fault of the lab](many-hosts.md#timing-an-edit-on-another-host), and the hosts of the second began 26 s late.

## Headroom

`headroom.toml`, with its kill left out and the rate stepped up every 30 s. On 120 one-core machines, at 73efe3c:

| Edits/s | 10,000 | 15,000 | 20,000 | 30,000 to 80,000 |
|---|--:|--:|--:|--:|
| `all_p99`, in the worst 4 s | 0.5 s | 2.2 s | 115 s | 166 s |
| The busiest machine's processor | 72% | 94% | 100% | 100% |
| All processors, on average | 35% | 49% | 62% | 82% |

And `all_p99` in the worst 5 s on one machine, with 8 cores and 32 GiB. That holds 30 of the 120 sites, so 150 peers:

| Edits/s | 2,000 | 4,000 | 6,000 | 8,000 | 10,000 | Largest peer |
|---|--:|--:|--:|--:|--:|--:|
| At 8773dca | 0.4 s | 0.4 s | 1.2 s | 3.2 s | 134 s | 124 MiB |
| At fc933a4 | 0.4 s | 0.7 s | 1.9 s | 185 s | 186 s | 136 MiB |

**The highest rate that kept `all_p99` within 5 s, for 30 s, was 15,000 edits/s on 120 machines, and 6,000 to 8,000 on one.**
The processor is the limit, and it is a cliff and not a slope.

**All three runs failed a gate**, since they went on past that rate. Those on one machine caught up with every text right,
but `memory_multiple` reached 24 and 228 while cleanup waited. The one on 120 had not caught up two minutes after 80,000, and
a peer reached 389 MiB. None has been repeated since [most of the causes were cured](overload.md). Nothing slows
authors down.

## 3,000 peers

[`thousand.toml`](../scenarios/thousand.toml) has 1,000 sites of three peers, 2,000 documents and 250 edits/s at true speed.
Thirty sites join under load, and a silent peer is removed. **It ran on 450 machines, not 1,000.** One request for 1,000 was
refused, and 450 were the most that we could then pay for. Each had two or three sites, and four had four cores. At a56e936 it
**passes every gate**, with the lab keeping up and no pair lost in the post.

| | |
|---|--:|
| Edits saved | 45,387 |
| Rejected, which only a peer that is joining or stopped may do | 60 |
| `delay_p99`, `all_p99` | 1.8 s, 1.9 s |
| `save_p99` | 8.7 ms |
| `bytes_per_edit` | 8.3 |
| `cleanup_lag` | 3.9 min |
| `memory_multiple` | 0.73 |
| Peak resident memory, median and largest peer | 29 and 64 MiB |
| Share of a core under load, median and busiest peer | 0.5% and 20% |
| Machines' processors busy under load: on average, and the most in any slice | 9%, 83% |
| Seen from outside, at one moment: the median machine's processor and memory | 12% and 15% |

Simulated with only 200 documents, it once failed with a `memory_multiple` of 11.5. With
[more hubs](a-hubs-memory.md#half-a-megabyte-a-link) that is 0.15.

## What would limit 10,000 peers

This is arithmetic from before folders, for 2,000 sites of five, and none of it has been run.

1. **The hubs.** With 62 fast sites, each hub would feed 32 sites, as now. With only eight, each would feed 250. A hub's work
   is sites times edits. It took 14% of a core for 30 sites at peak, so 250 would need more than the one thread that a peer
   has. It would send 250 times 24 kbit/s, 6 Mbit/s of its 10, and could not carry the surge. And a link costs it about half a
   MiB, so the links alone would use up the goal of 128 MiB. A second layer of relays would cure all three, at 0.7 s a hop.
2. **Cleanup waits for everyone.** If each member is away for a day once a year, 27 of 10,000 are away at any time. Markers
   would always be as old as the longest absence that policy allows, so disks would hold a week's deletions, and every newcomer would fetch them.
3. **Everyone knows everyone.** The roster, the table and the cut grow with the fleet. At 3,000 peers stability took 77 B/s
   on each link (simulated). At 10,000 that would be some 250 B/s, or 22 MB a day while anyone types.
4. **Each site receives every edit.** That does not depend on the fleet's size, but on its typing. At 3.5 bytes an edit,
   352 kbit/s carry 12,000 edits/s. The peak's 1.7 edits/s for each peer would be 17,000. Sites would then have to hold only
   some documents, which is another design.
