# Running the whole target

[`target.toml`](../scenarios/target.toml) has 1,500 peers at 750 sites, 10,000 documents and three years of past. It had never been run.

## How much one machine holds

The machine has 32 cores and 125 GB, and had 30 GB of disk free. One sixteenth of the fleet, 94 real peers, took 4.2 GB of files and 28 MB of private memory for each peer
before the first edit. In a fleet of 32, three minutes of load raised that to 47 MB of files and 32 MB of memory. So the whole needs at least 70 GB of files, which fit only in memory, and 48 GB beside them.
An idle machine might hold 1,200 peers, on a file system where a sync costs nothing and cannot be lost. This one had half its memory free, and at least three times more work than cores.

**The question that only more machines can answer:** do 1,500 real peers, with real syncs, keep `delay_p99` within 6 s and every peer within 128 MiB, and do they keep every edit when machines are partitioned and lose power at the peak?
A machine that we can borrow has 8 GiB of disk on which a power loss acts. That holds about 100 peers, so it takes 16 machines, and we gave each four cores.
